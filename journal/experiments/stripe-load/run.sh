#!/usr/bin/env bash
# run.sh old|new "generator's options" server options...
cd "$(dirname "$0")"; j=$1; o=$2; shift 2
timeout 100 taskset -c 8-19 java -Xmx2g -XX:+UseParallelGC $o -cp $j.jar:cls Load "$@" > out.txt 2>&1
echo "$j $* $(grep -o 'RATE.*max [0-9.]*\|caught up.*\|Exception.*' out.txt | head -2 | xargs) core $(grep active out.txt | grep -o 'java [^]]*') $(grep -o 'total [0-9.]*' out.txt)"
