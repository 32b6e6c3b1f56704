<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.oneheap</groupId>
    <artifactId>oneheap-parent</artifactId>
    <version>0.3.1-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>oneheap-cluster</artifactId>
  <description>Starts and stops local servers and nodes as processes.</description>

  <dependencies>
    <dependency>
      <groupId>io.oneheap</groupId>
      <artifactId>oneheap-admin</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- Only the processes that this starts run the server. -->
    <dependency>
      <groupId>io.oneheap</groupId>
      <artifactId>oneheap-stripe</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.oneheap</groupId>
      <artifactId>oneheap-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
    </dependency>
  </dependencies>
</project>
