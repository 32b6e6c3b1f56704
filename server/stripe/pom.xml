<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.oneheap</groupId>
    <artifactId>oneheap-parent</artifactId>
    <version>0.3.1-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>oneheap-stripe</artifactId>
  <description>A stripe's core: batches, locks, leases, copies and garbage, with no threads and no I/O.</description>

  <dependencies>
    <dependency>
      <groupId>io.oneheap</groupId>
      <artifactId>oneheap-store</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.oneheap</groupId>
      <artifactId>oneheap-replication</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
