#!/bin/bash
# run.sh SECONDS GUEST_FLAG...
B=${B:-$PWD/bin}
D=$(mktemp -d /dev/shm/bulk.XXXX)
trap '$B/twindisk cluster down --dir $D/c >/dev/null; rm -rf $D' EXIT
export TUNE_DIR=$D
"$B/twindisk" cluster up --dir "$D/c" --volumes "${VOLUMES:-40}" --volume-size 100000595968 --verify-rate "${VERIFY_RATE:-55MB}" >/dev/null
if [[ -n $PROF ]]; then for n in a b; do (sleep 3; perf record -q -e cpu-clock -F 10000 -g -p "$(cat "$D/c/pair0/$n/node.pid")" -o "$PROF.$n" -- sleep 3) & done; fi
"$B/twindisk-guest" --node-dir "$D/c/pair0/a" --volumes "${VOLUMES:-40}" --prefill --touched 1GiB --read-back=false --warmup 1s --duration "$1s" --quiet "${@:2}" | grep -o "withheld.*\|[1-9][0-9]* errors.*${SHOW:+\\|$SHOW}"
wait
TUNE_DIR='' "$B/report" "$D"
