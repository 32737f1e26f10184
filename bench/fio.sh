#!/usr/bin/env bash
# Loads a fresh system through fio's NBD engine, one job per volume, and prints one line. The default
# is 20,000 random writes/s of 4 KiB with Poisson arrivals. fio is not open-loop, so it understates stalls.
#
# Usage: fio.sh qemu|plaintext|tls tmpfs|disk [FIO_OPTION...]
set -euo pipefail
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"

start_named_system "${1:-}" "${2:-}"
readonly warmup_seconds=1
jobs=()
for ((index = 0; index < VOLUMES; index++)); do
  printf -v volume 'vm%02d' "$index"
  socket=$run_directory/pair0/a/nbd.sock
  [[ $1 != qemu ]] || socket=$run_directory/$volume.sock
  jobs+=("--name=$volume" "--uri=nbd+unix:///$volume?socket=$socket")
done

run_fio() { fio --ioengine=nbd --thread --size=32M --group_reporting --output-format=json --output="$run_directory/fio.json" "$@" "${jobs[@]}" >/dev/null; }

run_fio --rw=write --bs=1M
ticks=$(count_server_ticks)
run_fio --rw=randwrite --bs=4k --iodepth=4 --rate_iops=$((20000 / VOLUMES)) --rate_process=poisson --norandommap \
  --refill_buffers --time_based --ramp_time="$warmup_seconds" --runtime="$MEASURED_SECONDS" --lat_percentiles=1 "${@:3}"
ticks=$(($(count_server_ticks) - ticks))
sed -i '/^{/,$!d' "$run_directory/fio.json" # The engine prints messages before the JSON.
jq --raw-output --arg name "fio $*" --argjson cores "$((ticks / (MEASURED_SECONDS + warmup_seconds)))" '
  def format: [.lat_ns.percentile | .["50.000000"], .["99.000000"], .["99.900000"] | (. // 0) / 1000 | round | tostring] | join("/");
  .jobs[0] | "\($name): w \(.write | format) r \(.read | format) iops \(.write.iops + .read.iops | round)"
    + " MB/s \((.write.bw_bytes + .read.bw_bytes) / 1e6 | round) cores \($cores / 100)"' "$run_directory/fio.json"
stop_system 2>/dev/null
