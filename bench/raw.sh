#!/usr/bin/env bash
# Measures the disk without any server, and prints one line for each limit: the latency of two
# independent copies of loads like peak-4k and peak, and the most that two copies can reach.
set -euo pipefail
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"

run_directory=$(mktemp --directory --tmpdir="${DISK_DIRECTORY:-/var/tmp}" twindisk-bench.XXXXXX)

run_fio() {
  fio --name=raw --directory="$run_directory" --numjobs=$((2 * VOLUMES)) --size=24M --ioengine=libaio --direct=1 --thread \
    --group_reporting --output-format=json "$@"
}

# run_row NAME FIO_OPTION... prints the rates of one copy.
run_row() {
  run_fio --rw=randwrite --iodepth=4 --norandommap --time_based --runtime="$MEASURED_SECONDS" --lat_percentiles=1 "${@:2}" |
    jq --raw-output --arg name "$1" '.jobs[0].write
      | "\($name): w \([.lat_ns.percentile | .["50.000000"], .["99.000000"] | . / 1000 | round | tostring] | join("/"))"
      + " iops \(.iops / 2 | round) MB/s \(.bw_bytes / 2e6 | round)"'
}

run_fio --rw=write --bs=1M >/dev/null
paced=(--rate_process=poisson --rate_iops=$((20000 / VOLUMES)))
run_row "raw fio" "${paced[@]}"
run_row "raw peak-4k" "${paced[@]}" --fdatasync=32
run_row "raw peak" "${paced[@]}" --fdatasync=32 --bs=20k # Its mean size: fio 3.33 crashes on paced mixed sizes with syncs.
run_row "raw saturate"
