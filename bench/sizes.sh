#!/usr/bin/env bash
# Looks for cliffs on tmpfs: few and many volumes, small and large requests, and two cores. For
# twindisk it also times the commands and measures an idle pair. It prints one line per case.
#
# Usage: sizes.sh qemu|tls
set -euo pipefail
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"

require_value SYSTEM "${1:-}" 'qemu|tls'
protocol=vhost-user
[[ $1 != qemu ]] || protocol=nbd
measure=("$BENCH_DIRECTORY/measure.sh" "$1" "$protocol" tmpfs peak-4k --touched 1GiB --warmup 500ms)
fio=("$BENCH_DIRECTORY/fio.sh" "$1" tmpfs)

# run_row NAME [VARIABLE=VALUE...] COMMAND...
run_row() {
  local result
  result=$(env SECONDS="$MEASURED_SECONDS" "${@:2}")
  echo "$1: ${result#*: }"
}

# time_command NAME COMMAND...
time_command() {
  local start_us=${EPOCHREALTIME//[.,]/}
  "${@:2}" >/dev/null 2>&1
  echo "$1: $(((${EPOCHREALTIME//[.,]/} - start_us) / 1000)) ms"
}

run_row "1 volume" VOLUMES=1 "${measure[@]}"
run_row "400 volumes" VOLUMES=400 "${measure[@]}"
run_row "2 cores" taskset -c 0,1 "${measure[@]}"
run_row "512 B" "${fio[@]}" --bs=512
run_row "32 MiB" VOLUMES=4 "${fio[@]}" --rw=write --bs=32M --iodepth=1 --rate_iops=0
run_row "1 MiB reads" "${fio[@]}" --rw=read --bs=1M --rate_iops=0
[[ $1 == tls ]] || exit 0

VERIFY_RATE=0
time_command "cluster up" start_named_system tls tmpfs
run_twindisk() { "$BIN_DIRECTORY/twindisk" "$@" --config "$run_directory/pair0/a/node.toml"; }
ticks=$(count_server_ticks)
sleep 10
echo "idle: $(($(count_server_ticks) - ticks)) ticks of 10 ms in 10 s, for both nodes"
time_command status run_twindisk status
time_command "create 100 GB, sparse" run_twindisk volume create sparse --size 100G --sparse
time_command "create 1 GiB, allocated" run_twindisk volume create allocated --size 1GiB
head --bytes=1G /dev/urandom >"$run_directory/image.raw"
time_command "import 1 GiB" run_twindisk volume import imported "$run_directory/image.raw" --format raw
stop_system 2>/dev/null
