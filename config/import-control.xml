<?xml version="1.0"?>
<!DOCTYPE import-control PUBLIC "-//Checkstyle//DTD ImportControl Configuration 1.4//EN"
    "https://checkstyle.org/dtds/import_control_1_4.dtd">
<!-- The layers inside each large module, lowest first. A package may not import one above it.
     Maven already keeps the modules themselves in order. -->
<import-control pkg="io.oneheap" strategyOnMismatch="allowed">
  <!-- net, protocol < message, operator -->
  <subpackage name="protocol">
    <disallow pkg="io.oneheap.protocol.message"/>
    <disallow pkg="io.oneheap.protocol.net"/>
    <disallow pkg="io.oneheap.protocol.operator"/>
    <subpackage name="operator">
      <allow pkg="io.oneheap.protocol"/>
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
  <!-- disk < base < block < log, snapshot < storage < link, backup < archive, election < role < replication itself -->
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
    <subpackage name="archive">
      <allow pkg="io\.oneheap\.replication\.(disk|block|backup|archive)" regex="true"/>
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
  <!-- spi < jvm < types < sharing < calls, arrays, monitors < fields < shipping
       < collections, atomics < coordination < stored < cache, executor < boot -->
  <subpackage name="runtime">
    <disallow pkg="io.oneheap.runtime"/>
    <!-- A strand keeps these to itself. ClosedStrandTest finds uses that need no import. -->
    <disallow class="io\.oneheap\.node\.section\.(Section|Holds?|Seal|Stall|Drafts|Reads|Writes)" regex="true"/>
    <subpackage name="spi">
      <allow pkg="io\.oneheap\.runtime\.(spi)" regex="true"/>
    </subpackage>
    <subpackage name="jvm">
      <allow pkg="io\.oneheap\.runtime\.(spi|jvm)" regex="true"/>
    </subpackage>
    <subpackage name="types">
      <allow pkg="io\.oneheap\.runtime\.(spi|jvm|types)" regex="true"/>
    </subpackage>
    <subpackage name="sharing">
      <allow pkg="io\.oneheap\.runtime\.(spi|jvm|types|sharing)" regex="true"/>
    </subpackage>
    <subpackage name="calls">
      <allow pkg="io\.oneheap\.runtime\.(spi|jvm|types|sharing|calls)" regex="true"/>
    </subpackage>
    <subpackage name="arrays">
      <allow pkg="io\.oneheap\.runtime\.(spi|jvm|types|sharing|arrays)" regex="true"/>
    </subpackage>
    <subpackage name="monitors">
      <allow pkg="io\.oneheap\.runtime\.(spi|jvm|types|sharing|calls|monitors)" regex="true"/>
    </subpackage>
    <subpackage name="fields">
      <allow pkg="io\.oneheap\.runtime\.(spi|jvm|types|sharing|arrays|monitors|fields)" regex="true"/>
    </subpackage>
    <subpackage name="atomics">
      <allow pkg="io\.oneheap\.runtime\.(spi|jvm|types|sharing|calls|monitors|fields|shipping|atomics)" regex="true"/>
    </subpackage>
    <subpackage name="shipping">
      <allow pkg="io\.oneheap\.runtime\.(spi|jvm|types|sharing|arrays|monitors|fields|shipping)" regex="true"/>
    </subpackage>
    <!-- contents < lists, maps < values, early < buckets < collections -->
    <subpackage name="collections">
      <allow pkg="io\.oneheap\.runtime\.(spi|jvm|types|sharing|calls|arrays|monitors|fields|shipping|collections)" regex="true"/>
      <subpackage name="contents">
        <allow pkg="io\.oneheap\.runtime\.collections\.(contents)" regex="true"/>
        <disallow pkg="io.oneheap.runtime.collections"/>
      </subpackage>
      <subpackage name="lists">
        <allow pkg="io\.oneheap\.runtime\.collections\.(contents|lists)" regex="true"/>
        <disallow pkg="io.oneheap.runtime.collections"/>
      </subpackage>
      <subpackage name="maps">
        <allow pkg="io\.oneheap\.runtime\.collections\.(contents|maps)" regex="true"/>
        <disallow pkg="io.oneheap.runtime.collections"/>
      </subpackage>
      <subpackage name="values">
        <allow pkg="io\.oneheap\.runtime\.collections\.(contents|maps|values)" regex="true"/>
        <disallow pkg="io.oneheap.runtime.collections"/>
      </subpackage>
      <subpackage name="early">
        <allow pkg="io\.oneheap\.runtime\.collections\.(contents|maps|early)" regex="true"/>
        <disallow pkg="io.oneheap.runtime.collections"/>
      </subpackage>
      <subpackage name="buckets">
        <allow pkg="io\.oneheap\.runtime\.collections\.(contents|maps|values|buckets)" regex="true"/>
        <disallow pkg="io.oneheap.runtime.collections"/>
      </subpackage>
    </subpackage>
    <subpackage name="coordination">
      <allow pkg="io\.oneheap\.runtime\.(spi|jvm|types|sharing|calls|monitors|shipping|collections|coordination)" regex="true"/>
    </subpackage>
    <subpackage name="quartz">
      <allow pkg="io\.oneheap\.runtime\.(jvm|sharing|fields|collections|coordination|quartz)" regex="true"/>
    </subpackage>
    <subpackage name="stored">
      <allow pkg="io\.oneheap\.runtime\.(spi|sharing|monitors|coordination|stored)" regex="true"/>
    </subpackage>
    <subpackage name="cache">
      <allow pkg="io\.oneheap\.runtime\.(spi|jvm|types|sharing|calls|fields|shipping|collections|coordination|stored|cache)" regex="true"/>
    </subpackage>
    <subpackage name="executor">
      <allow pkg="io\.oneheap\.runtime\.(jvm|types|sharing|monitors|fields|shipping|collections|coordination|stored|executor)" regex="true"/>
    </subpackage>
    <subpackage name="watch">
      <allow pkg="io\.oneheap\.runtime\.(spi|types|sharing|fields|shipping|coordination|watch)" regex="true"/>
    </subpackage>
    <subpackage name="boot">
      <allow pkg="io.oneheap.runtime"/>
    </subpackage>
  </subpackage>
  <!-- settings, metrics, log < member, commit < copies < locks
       < delegation, moments, garbage < session < core < memory < warmup -->
  <subpackage name="stripe">
    <disallow regex="true" pkg=".*\.stripe\.(backup|memory|warmup)"/>
    <subpackage name="warmup">
      <allow regex="true" pkg=".*\.stripe\.(memory|warmup)"/>
    </subpackage>
    <subpackage name="pipeline">
      <disallow regex="true" pkg=".*\.stripe\.(settings|metrics|log|listing|link|member|commit|copies|locks|resolver|delegation|moments|garbage|moves|session|core)"/>
    </subpackage>
    <subpackage name="settings">
      <disallow regex="true" pkg=".*\.stripe\.(metrics|log|listing|link|member|commit|copies|locks|resolver|delegation|moments|garbage|moves|session|core)"/>
    </subpackage>
    <subpackage name="metrics">
      <disallow regex="true" pkg=".*\.stripe\.(settings|log|listing|link|member|commit|copies|locks|resolver|delegation|moments|garbage|moves|session|core)"/>
    </subpackage>
    <subpackage name="log">
      <disallow regex="true" pkg=".*\.stripe\.(settings|metrics|listing|link|member|commit|copies|locks|resolver|delegation|moments|garbage|moves|session|core)"/>
    </subpackage>
    <subpackage name="listing">
      <disallow regex="true" pkg=".*\.stripe\.(link|member|commit|copies|locks|resolver|delegation|moments|garbage|moves|session|core)"/>
    </subpackage>
    <subpackage name="link">
      <disallow regex="true" pkg=".*\.stripe\.(member|commit|copies|locks|resolver|delegation|moments|garbage|moves|session|core)"/>
    </subpackage>
    <subpackage name="member">
      <disallow regex="true" pkg=".*\.stripe\.(commit|copies|locks|resolver|delegation|moments|garbage|moves|session|core)"/>
    </subpackage>
    <subpackage name="commit">
      <disallow regex="true" pkg=".*\.stripe\.(member|copies|locks|resolver|delegation|moments|garbage|moves|session|core)"/>
    </subpackage>
    <subpackage name="copies">
      <disallow regex="true" pkg=".*\.stripe\.(locks|resolver|delegation|moments|garbage|moves|session|core)"/>
    </subpackage>
    <subpackage name="locks">
      <disallow regex="true" pkg=".*\.stripe\.(resolver|delegation|moments|garbage|moves|session|core)"/>
    </subpackage>
    <subpackage name="resolver">
      <disallow regex="true" pkg=".*\.stripe\.(delegation|moments|garbage|moves|session|core)"/>
    </subpackage>
    <subpackage name="delegation">
      <disallow regex="true" pkg=".*\.stripe\.(moments|garbage|moves|session|core)"/>
    </subpackage>
    <subpackage name="moments">
      <disallow regex="true" pkg=".*\.stripe\.(delegation|garbage|moves|session|core)"/>
    </subpackage>
    <subpackage name="garbage">
      <disallow regex="true" pkg=".*\.stripe\.(delegation|moments|moves|session|core)"/>
    </subpackage>
    <subpackage name="moves">
      <disallow regex="true" pkg=".*\.stripe\.(session|core)"/>
    </subpackage>
    <subpackage name="session">
      <disallow pkg="io.oneheap.stripe.core"/>
    </subpackage>
  </subpackage>
  <!-- client < inspect, moves < console -->
  <subpackage name="admin">
    <subpackage name="client">
      <disallow regex="true" pkg=".*\.admin\.(inspect|moves|console)"/>
    </subpackage>
    <subpackage name="inspect">
      <disallow pkg="io.oneheap.admin.console"/>
    </subpackage>
  </subpackage>
  <!-- state < link < strand < cache < conflicts, locks, moments, garbage < commit, tasks
       < sections < delegation < core < threads -->
  <!-- object < engine.link < section < the rest of engine < host < api -->
  <subpackage name="node">
    <disallow pkg="io.oneheap.node"/>
    <subpackage name="object">
      <allow pkg="io\.oneheap\.node\.(object)" regex="true"/>
    </subpackage>
    <subpackage name="section">
      <allow pkg="io\.oneheap\.node\.(object|section|engine\.link)" regex="true"/>
    </subpackage>
    <subpackage name="engine">
      <subpackage name="link">
        <allow pkg="io\.oneheap\.node\.(object|engine\.(link))" regex="true"/>
      </subpackage>
      <subpackage name="cache">
        <allow pkg="io\.oneheap\.node\.(object|section|engine\.(link|cache))" regex="true"/>
      </subpackage>
      <subpackage name="conflicts">
        <allow pkg="io\.oneheap\.node\.(object|section|engine\.(link|cache|conflicts))" regex="true"/>
      </subpackage>
      <subpackage name="locks">
        <allow pkg="io\.oneheap\.node\.(object|section|engine\.(link|cache|locks))" regex="true"/>
      </subpackage>
      <subpackage name="moments">
        <allow pkg="io\.oneheap\.node\.(object|section|engine\.(link|cache|moments))" regex="true"/>
      </subpackage>
      <subpackage name="garbage">
        <allow pkg="io\.oneheap\.node\.(object|section|engine\.(link|cache|garbage))" regex="true"/>
      </subpackage>
      <subpackage name="commit">
        <allow pkg="io\.oneheap\.node\.(object|section|engine\.(link|cache|conflicts|locks|commit))" regex="true"/>
      </subpackage>
      <subpackage name="tasks">
        <allow pkg="io\.oneheap\.node\.(object|section|engine\.(link|cache|locks|moments|tasks))" regex="true"/>
      </subpackage>
      <subpackage name="sections">
        <allow pkg="io\.oneheap\.node\.(object|section|engine\.(link|cache|conflicts|locks|moments|commit|tasks|sections))" regex="true"/>
      </subpackage>
      <subpackage name="delegation">
        <allow pkg="io\.oneheap\.node\.(object|section|engine\.(link|cache|conflicts|locks|commit|tasks|sections|delegation))" regex="true"/>
      </subpackage>
      <subpackage name="core">
        <allow pkg="io\.oneheap\.node\.(object|section|engine\..*)" regex="true"/>
      </subpackage>
    </subpackage>
    <subpackage name="host">
      <allow pkg="io\.oneheap\.node\.(object|section|engine\..*|host)" regex="true"/>
    </subpackage>
    <subpackage name="api">
      <allow pkg="io.oneheap.node"/>
    </subpackage>
  </subpackage>
  <!-- world < trace < model < cluster < faults, workload < simulator itself -->
  <subpackage name="simulator">
    <subpackage name="world">
      <allow pkg="io\.oneheap\.simulator\.(world)" regex="true"/>
      <disallow pkg="io.oneheap.simulator"/>
    </subpackage>
    <subpackage name="trace">
      <allow pkg="io\.oneheap\.simulator\.(world|trace)" regex="true"/>
      <disallow pkg="io.oneheap.simulator"/>
    </subpackage>
    <subpackage name="model">
      <allow pkg="io\.oneheap\.simulator\.(world|trace|model)" regex="true"/>
      <disallow pkg="io.oneheap.simulator"/>
    </subpackage>
    <subpackage name="cluster">
      <allow pkg="io\.oneheap\.simulator\.(world|trace|model|cluster)" regex="true"/>
      <disallow pkg="io.oneheap.simulator"/>
    </subpackage>
    <subpackage name="faults">
      <allow pkg="io\.oneheap\.simulator\.(world|trace|model|cluster|faults)" regex="true"/>
      <disallow pkg="io.oneheap.simulator"/>
    </subpackage>
    <subpackage name="workload">
      <allow pkg="io\.oneheap\.simulator\.(world|trace|model|cluster|workload)" regex="true"/>
      <disallow pkg="io.oneheap.simulator"/>
    </subpackage>
  </subpackage>
  <!-- classfile < shipping < jdk < application < library < agent -->
  <subpackage name="agent">
    <subpackage name="classfile">
      <allow pkg="io.oneheap.agent.classfile"/>
      <disallow pkg="io.oneheap.agent"/>
    </subpackage>
    <subpackage name="shipping">
      <allow pkg="io\.oneheap\.agent\.(classfile|shipping)" regex="true"/>
      <disallow pkg="io.oneheap.agent"/>
    </subpackage>
    <subpackage name="jdk">
      <allow class="io.oneheap.agent.application.UnwindingWeaver"/>
      <allow pkg="io\.oneheap\.agent\.(classfile|shipping|jdk)" regex="true"/>
      <disallow pkg="io.oneheap.agent"/>
    </subpackage>
    <subpackage name="application">
      <allow pkg="io\.oneheap\.agent\.(classfile|shipping|jdk|application)" regex="true"/>
      <disallow pkg="io.oneheap.agent"/>
    </subpackage>
    <subpackage name="library">
      <allow pkg="io\.oneheap\.agent\.(classfile|shipping|jdk|application|library)" regex="true"/>
      <disallow pkg="io.oneheap.agent"/>
    </subpackage>
  </subpackage>
  <!-- support < output < socket < session -->
  <subpackage name="spring">
    <subpackage name="support">
      <disallow pkg="io.oneheap.spring"/>
    </subpackage>
    <subpackage name="output">
      <allow pkg="io\.oneheap\.spring\.(support|output)" regex="true"/>
      <disallow pkg="io.oneheap.spring"/>
    </subpackage>
    <subpackage name="socket">
      <allow pkg="io\.oneheap\.spring\.(support|output|socket)" regex="true"/>
      <disallow pkg="io.oneheap.spring"/>
    </subpackage>
  </subpackage>
</import-control>
