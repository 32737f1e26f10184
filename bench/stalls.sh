#!/bin/bash
# stalls.sh BIN 'GUEST FLAGS': sums the worker's stalls, and who has preempted it.
export TRACE_FILE=/dev/shm/stalls.$$ GODEBUG=gctrace=1
HOOK='sleep 1; : >$TRACE_FILE; a=$(grep -c ^gc $D/pair0/a/node.log); perf record -q -a -m 1024 -e sched:sched_switch -e sched:sched_waking -o $TRACE_FILE.perf sleep 6 || sleep 6; cp $TRACE_FILE $TRACE_FILE.1; echo gc $a $(grep -c ^gc $D/pair0/a/node.log);  grep ^gc $D/pair0/a/node.log | tail -n1 | cut -c1-130' $(dirname $0)/tune.py $1 32 "$2"
awk '{k=$3" "$4; n[k]++; s[k]+=$2; if($2>m[k])m[k]=$2} END{for(k in n) print int(s[k]/1000)"ms", n[k], m[k], k}' $TRACE_FILE.1 | sort -rn | head -n 9 | sed 's/[a-z]*\.(\*//; s/-fm//'
perf sched timehist -i $TRACE_FILE.perf 2>/dev/null | awk '{n=$3; sub(/\[[0-9]*\//,"[",n)} $3~/^twindisk\[/ && $5>1 {k=n" after "p[$2]; c[k]++; s[k]+=$5} {p[$2]=n} END{for(k in c) print s[k]"ms",c[k],k}' | sort -rn | head -n 6
rm $TRACE_FILE*
