#!/bin/bash
# lab.sh plan warm secs args
D=$(mktemp -d); P=$1; W=$2; S=$3; shift 3
./oneheap bench hot --seconds $S --warm-up $W --node-option=-Dlab.plan=$P --node-option=-Dlab.dir=$D --node-option=-Dlab.from=$(( $(date +%s) + W + 6 )) "$@" 2>&1 | grep -E "^(Per |Nodes|hot  |Audit:)" | cut -c1-100
python3 lab.py $D; rm -r $D
