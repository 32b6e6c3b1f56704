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
</import-control>
