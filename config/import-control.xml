<?xml version="1.0"?>
<!DOCTYPE import-control PUBLIC "-//Checkstyle//DTD ImportControl Configuration 1.4//EN"
    "https://checkstyle.org/dtds/import_control_1_4.dtd">
<!-- The layers inside each large module, lowest first. A package may not import one above it.
     Maven already keeps the modules themselves in order. -->
<import-control pkg="io.oneheap" strategyOnMismatch="allowed">
  <!-- net, protocol < message -->
  <subpackage name="protocol">
    <disallow pkg="io.oneheap.protocol.message"/>
    <disallow pkg="io.oneheap.protocol.net"/>
    <subpackage name="net">
      <disallow pkg="io.oneheap.protocol"/>
    </subpackage>
    <subpackage name="message">
      <allow pkg="io.oneheap.protocol"/>
    </subpackage>
  </subpackage>
  <!-- index < memory < past, snapshot < batch < garbage < store itself -->
  <subpackage name="store">
    <subpackage name="index">
      <allow pkg="io\.oneheap\.store\.(index)" regex="true"/>
      <disallow pkg="io.oneheap.store"/>
    </subpackage>
    <subpackage name="memory">
      <allow pkg="io\.oneheap\.store\.(index|memory)" regex="true"/>
      <disallow pkg="io.oneheap.store"/>
    </subpackage>
    <subpackage name="past">
      <allow pkg="io\.oneheap\.store\.(index|memory|past)" regex="true"/>
      <disallow pkg="io.oneheap.store"/>
    </subpackage>
    <subpackage name="snapshot">
      <allow pkg="io\.oneheap\.store\.(index|memory|snapshot)" regex="true"/>
      <disallow pkg="io.oneheap.store"/>
    </subpackage>
    <subpackage name="batch">
      <allow pkg="io\.oneheap\.store\.(index|memory|past|snapshot|batch)" regex="true"/>
      <disallow pkg="io.oneheap.store"/>
    </subpackage>
    <subpackage name="garbage">
      <allow pkg="io\.oneheap\.store\.(index|memory|past|snapshot|batch|garbage)" regex="true"/>
      <disallow pkg="io.oneheap.store"/>
    </subpackage>
  </subpackage>
  <!-- disk < base < block < log, snapshot < storage < link, backup < election < role < replication itself -->
  <subpackage name="replication">
    <subpackage name="disk">
      <allow pkg="io\.oneheap\.replication\.(disk)" regex="true"/>
      <disallow pkg="io.oneheap.replication"/>
    </subpackage>
    <subpackage name="base">
      <allow pkg="io\.oneheap\.replication\.(disk|base)" regex="true"/>
      <disallow pkg="io.oneheap.replication"/>
    </subpackage>
    <subpackage name="block">
      <allow pkg="io\.oneheap\.replication\.(disk|base|block)" regex="true"/>
      <disallow pkg="io.oneheap.replication"/>
    </subpackage>
    <subpackage name="log">
      <allow pkg="io\.oneheap\.replication\.(disk|base|block|log)" regex="true"/>
      <disallow pkg="io.oneheap.replication"/>
    </subpackage>
    <subpackage name="snapshot">
      <allow pkg="io\.oneheap\.replication\.(disk|base|block|snapshot)" regex="true"/>
      <disallow pkg="io.oneheap.replication"/>
    </subpackage>
    <subpackage name="storage">
      <allow pkg="io\.oneheap\.replication\.(disk|base|block|log|snapshot|storage)" regex="true"/>
      <disallow pkg="io.oneheap.replication"/>
    </subpackage>
    <subpackage name="link">
      <allow pkg="io\.oneheap\.replication\.(disk|base|block|log|snapshot|storage|link)" regex="true"/>
      <disallow pkg="io.oneheap.replication"/>
    </subpackage>
    <subpackage name="backup">
      <allow pkg="io\.oneheap\.replication\.(disk|base|block|log|snapshot|storage|backup)" regex="true"/>
      <disallow pkg="io.oneheap.replication"/>
    </subpackage>
    <subpackage name="election">
      <allow pkg="io\.oneheap\.replication\.(disk|base|block|log|snapshot|storage|link|backup|election)" regex="true"/>
      <disallow pkg="io.oneheap.replication"/>
    </subpackage>
    <subpackage name="role">
      <allow pkg="io\.oneheap\.replication\.(disk|base|block|log|snapshot|storage|link|backup|election|role)" regex="true"/>
      <disallow pkg="io.oneheap.replication"/>
    </subpackage>
  </subpackage>
</import-control>
