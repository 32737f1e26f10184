#!/usr/bin/env bash
# Runs peak-4k at rising rates on one fresh system on tmpfs, and prints one line per rate: offered
# writes/s, achieved writes/s, write p50 and p99 in microseconds, and the cores of both nodes.
#
# Usage: sweep.sh qemu|twindisk [RATE...]
set -euo pipefail
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"

require_value SYSTEM "${1:-}" 'qemu|twindisk'
rates=("${@:2}")
((${#rates[@]} > 0)) || rates=(5000 20000 50000 100000 200000 300000 450000 600000)
start_system "$1" tmpfs 2>/dev/null
for rate in "${rates[@]}"; do
  run_load peak-4k "${PROTOCOL:-vhost-user}" --rate "$rate" --touched 1GiB --warmup 500ms --read-back=false --json --quiet |
    jq --raw-output --argjson rate "$rate" '
      [$rate, (.writes_per_second, .write.p50_us, .write.p99_us | round), ([.servers[].cores] | add * 10 | round / 10)] | @tsv'
done
stop_system 2>/dev/null
