#!/usr/bin/env bash
# build.sh OLD_JAR: makes old.jar, and new.jar with probes and with constants turned into properties.
set -e; old=$(readlink -f "$1"); cd "$(dirname "$0")"; W=../../..; mkdir -p ov/c
cp "$old" old.jar; cp $W/cli/target/oneheap-cli.jar new.jar
sed 's|^      T result = task.run(directory);|long t0=System.nanoTime(); T result = task.run(directory); long ms=(System.nanoTime()-t0)/1000000; if(ms>=10\&\&Thread.currentThread().getName().endsWith("log"))System.out.println(java.time.LocalTime.now()+" SLOW force "+ms);|' $W/replication/src/main/java/io/oneheap/replication/disk/FileDisk.java > ov/FileDisk.java
sed 's|^    pulse.passEnded();|pulse.passEnded(); long e=System.nanoTime(); if(e-lastEnd>15000000)System.out.println(java.time.LocalTime.now()+" SLOW pass "+(e-lastEnd)/1000000); lastEnd=e;|; s|private boolean passing;|& long lastEnd; static final long SPIN=Long.getLong("spin",0);|; s|PASS_NANOS = \(.*\);|PASS_NANOS = Long.getLong("pass",\1);|; s#network.poll(driven.isBehind()#& || System.nanoTime()-passStartNanos<SPIN#' $W/server/src/main/java/io/oneheap/server/Loop.java > ov/Loop.java
sed 's|OWN_WRITES = \(.*\);|OWN_WRITES = Integer.getInteger("own",\1);|; s| WRITERS = \(.*\);| WRITERS = Integer.getInteger("writers",\1);|' $W/transport/src/main/java/io/oneheap/transport/PolledNetwork.java > ov/PolledNetwork.java
sed 's|GATHER_NANOS = \(.*\);|GATHER_NANOS = Long.getLong("gather",\1);|' $W/replication/src/main/java/io/oneheap/replication/Feed.java > ov/Feed.java
sed -i '/jspecify/d; s/@Nullable //' ov/*.java
javac -nowarn -cp new.jar -d ov/c ov/*.java; jar uf new.jar -C ov/c .
javac -cp old.jar -d cls Load.java
