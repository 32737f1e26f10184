#!/usr/bin/env bash
# Runs one load on a fresh system, and prints its measures as one line of JSON. It prints nothing
# if the system has no such load. docs/guest.md lists the environment variables and the measures.
#
# Usage: measure.sh SYSTEM guest|degraded|restart PROFILE [GUEST_FLAG...]
#        measure.sh SYSTEM fio [FIO_OPTION...]
#        measure.sh SYSTEM idle
#   SYSTEM is qemu, raw (two copies without any server), or a directory with a twindisk binary.
set -euo pipefail
shopt -s inherit_errexit
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"

readonly warmup_seconds=1
system=${1:-} load=${2:-} storage=${STORAGE:-tmpfs} protocol=${PROTOCOL:-vhost-user}
require_value LOAD "$load" 'guest|degraded|restart|fio|idle'
require_storage "$storage"
shift 2
cluster_flags=()
[[ ${PLAINTEXT:-0} == 0 ]] || cluster_flags+=(--plaintext)
[[ -z ${CPUS:-} ]] || taskset --cpu-list --pid "$CPUS" $$ >&2

# convert_result FILTER [JQ_ARGUMENT...] applies a filter that may use measures.jq.
convert_result() { jq --compact-output -L "$BENCH_DIRECTORY" "include \"measures\"; $1" "${@:2}"; }

# run_guests PROFILE [GUEST_FLAG...] writes result.json.
run_guests() {
  run_load "$1" "$protocol" --json --read-back=false --touched 1GiB --warmup "${warmup_seconds}s" --seed "${SEED:-1}" "${@:2}" \
    >"$run_directory/result.json" 2>"$run_directory/progress.log" ||
    exit_with_error "the guests failed: $(jq --compact-output '.problems[:2]' "$run_directory/result.json") $(tail --lines=1 "$run_directory/progress.log")"
}

measure_guest() {
  run_guests "$@"
  [[ $running_system == qemu ]] || verify_copies >&2
  convert_result convert_guest_result "$run_directory/result.json"
}

# measure_degraded loads a primary whose secondary has crashed.
measure_degraded() {
  signal_node KILL b
  wait_until get_status a '.state == "degraded"'
  target_flags=("${target_flags[@]:0:4}")
  run_guests "$@"
  convert_result convert_guest_result "$run_directory/result.json"
}

# measure_restart kills the primary's daemon halfway through the load, and restarts it as soon as it has exited.
measure_restart() {
  local start_ms sync_ms node_pid
  node_pid=$(<"$run_directory/pair0/a/node.pid")
  target_flags=("${target_flags[@]:0:2}")
  run_guests "$@" --reconnect &
  wait_until is_measuring "$run_directory/progress.log"
  sleep $((MEASURED_SECONDS / 2))
  start_ms=$(get_time_ms)
  signal_node KILL a
  while grep -qs . "/proc/$node_pid"/task/*/cmdline; do :; done
  start_node a
  wait_until get_status a .can_fail_over
  sync_ms=$(($(get_time_ms) - start_ms))
  wait $!
  verify_copies >&2
  convert_result "convert_guest_result + {serve_ms: .longest_stall_ms, sync_ms: $sync_ms}" "$run_directory/result.json"
}

# count_ticks prints each node's CPU time as a JSON array, in hundredths of a second.
count_ticks() {
  local index pids pid
  for index in 1 2; do
    IFS=, read -ra pids <<<"${target_flags[2 * index - 5]#*=}"
    for pid in "${pids[@]}"; do cut -d' ' -f14,15 "/proc/$pid/stat"; done | awk '{ sum += $1 + $2 } END { print sum }'
  done | jq --slurp --compact-output
}

measure_idle() {
  local ticks
  sleep 2
  ticks=$(count_ticks)
  sleep "$MEASURED_SECONDS"
  convert_result "convert_ticks($ticks; $(count_ticks); $MEASURED_SECONDS)" --null-input
}

# The NBD engine prints messages before the JSON.
run_fio() { fio --thread --group_reporting --output-format=json "$@" | sed '/^{/,$!d' >"$run_directory/result.json"; }
timed_fio_options=(--rw=randwrite --bs=4k --iodepth=4 --rate_process=poisson --norandommap --refill_buffers --lat_percentiles=1
  --time_based "--ramp_time=$warmup_seconds" "--runtime=$MEASURED_SECONDS")

# measure_fio runs one job per volume. fio is not open-loop, so it understates stalls.
measure_fio() {
  local index volume socket ticks jobs=()
  for ((index = 0; index < VOLUMES; index++)); do
    printf -v volume 'vm%02d' "$index"
    socket=$run_directory/pair0/a/nbd.sock
    [[ $running_system != qemu ]] || socket=$run_directory/$volume.sock
    jobs+=("--name=$volume" "--uri=nbd+unix:///$volume?socket=$socket")
  done
  run_fio --ioengine=nbd --size=32M --rw=write --bs=1M "${jobs[@]}"
  ticks=$(count_ticks)
  run_fio --ioengine=nbd --size=32M "${timed_fio_options[@]}" "$@" "${jobs[@]}"
  convert_result "convert_fio_result(1) + convert_ticks($ticks; $(count_ticks); $MEASURED_SECONDS + $warmup_seconds)" "$run_directory/result.json"
}

# measure_raw PROFILE [--rate RATE] writes two independent copies of a similar load, without its reads.
measure_raw() {
  local options=("--rate_iops=$((${3:-20000} / VOLUMES))" --fdatasync=32)
  case $1 in
    peak-4k) ;;
    peak) options+=(--bs=20k) ;; # Its mean size: fio 3.33 crashes on paced mixed sizes with syncs.
    saturate) options=() ;;
    *) return ;;
  esac
  create_run_directory "$storage"
  local files=(--name=raw "--directory=$run_directory" "--numjobs=$((2 * VOLUMES))" --size=24M --ioengine=libaio --direct=1)
  run_fio "${files[@]}" --rw=write --bs=1M
  run_fio "${files[@]}" "${timed_fio_options[@]}" "${options[@]}"
  convert_result 'convert_fio_result(2)' "$run_directory/result.json"
}

case $system in
  raw)
    [[ $load != guest || $storage != disk ]] || measure_raw "$@"
    exit
    ;;
  qemu)
    [[ $load == guest || $load == fio ]] || exit 0
    protocol=nbd
    start_system qemu "$storage"
    ;;
  *)
    [[ -x $system/twindisk ]] || exit_with_error "SYSTEM is '$system', expected qemu, raw or a directory with a twindisk binary"
    BIN_DIRECTORY=$system
    start_system twindisk "$storage" "${cluster_flags[@]}"
    ;;
esac
"measure_$load" "$@"
