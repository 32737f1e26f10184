#!/usr/bin/env bash
# Runs one load on a fresh system, and prints its measures as one line of JSON. It prints nothing
# if the system has no such load. bench/README.md lists the environment variables and the measures.
#
# Usage: measure.sh SYSTEM guest|degraded|forwarded PROFILE [GUEST_FLAG...]
#        measure.sh SYSTEM failure crash|silence|takeover|restart|outage PROFILE [GUEST_FLAG...]
#        measure.sh SYSTEM event role-change|DISK_FAULT PROFILE [GUEST_FLAG...]
#        measure.sh SYSTEM resync PROFILE [GUEST_FLAG...]
#        measure.sh SYSTEM rebuild idle|loaded PROFILE [GUEST_FLAG...]
#        measure.sh SYSTEM lossy PERCENT PROFILE [GUEST_FLAG...]
#        measure.sh SYSTEM tracked PROFILE [GUEST_FLAG...]
#        measure.sh SYSTEM backup RATE PROFILE [GUEST_FLAG...]
#        measure.sh SYSTEM fio [FIO_OPTION...]
#        measure.sh SYSTEM idle
#   SYSTEM is a directory with a twindisk binary, qemu, raw (two copies without any server), or a
#   script with the interface of qemu-quorum.sh.
set -euo pipefail
shopt -s inherit_errexit
if [[ ${2:-} == lossy && -z ${HAS_OWN_NETWORK:-} ]]; then
  # This shell's SECONDS is a running clock, so the new one gets the initial environment.
  mapfile -d '' environment <"/proc/$$/environ"
  exec unshare --net env "${environment[@]}" HAS_OWN_NETWORK=1 "$0" "$@"
fi
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"
# shellcheck source=bench/failures.sh
source "$BENCH_DIRECTORY/failures.sh"
# shellcheck source=bench/forwarding.sh
source "$BENCH_DIRECTORY/forwarding.sh"

readonly warmup_seconds=1
system=${1:-} load=${2:-} storage=${STORAGE:-tmpfs} protocol=${PROTOCOL:-vhost-user}
require_value LOAD "$load" 'guest|degraded|forwarded|event|failure|resync|rebuild|lossy|tracked|backup|fio|idle'
require_storage "$storage"
shift 2
[[ $load != lossy ]] || ip link set lo mtu 1500 up
cluster_flags=()
[[ ${PLAINTEXT:-0} == 0 ]] || cluster_flags+=(--plaintext)
[[ -z ${CPUS:-} ]] || taskset --cpu-list --pid "$CPUS" $$ >&2

# convert_result FILTER [JQ_ARGUMENT...] applies a filter that may use measures.jq.
convert_result() { jq --compact-output -L "$BENCH_DIRECTORY" "include \"measures\"; $1" "${@:2}"; }

guest_pid='' backup_pid=''
trap 'kill -KILL $guest_pid $backup_pid 2>/dev/null || true; stop_system' EXIT

# start_guests PROFILE [GUEST_FLAG...] starts a load that writes result.json.
start_guests() {
  : >"$run_directory/progress.log"
  set_load_command "$1" "$protocol" --json --read-back=false --touched 1GiB --warmup "${warmup_seconds}s" --seed "${SEED:-1}" "${@:2}"
  "${load_command[@]}" >"$run_directory/result.json" 2>"$run_directory/progress.log" &
  guest_pid=$!
}

# has_warmed_up is also true once the guests have exited.
has_warmed_up() { is_measuring "$run_directory/progress.log" || ! kill -0 "$guest_pid" 2>/dev/null; }

# wait_for_warm_up allows for the prefill, which takes minutes if it writes scattered blocks to disks.
wait_for_warm_up() { TIMEOUT_SECONDS=900 wait_until has_warmed_up; }

wait_for_guests() {
  wait "$guest_pid" ||
    exit_with_error "the guests failed: $(jq --compact-output '.problems[:2]' "$run_directory/result.json") $(tail --lines=1 "$run_directory/progress.log")"
  guest_pid=
}

sample_verify() { get_status a '{bytes: .verify.read_bytes, seconds: now} | tojson'; }

# measure_guest also reports the rate of verify, which yields to the guests and so may fall below VERIFY_RATE.
measure_guest() {
  local samples=null
  start_guests "$@"
  if [[ $running_system == twindisk ]]; then
    POLL_SECONDS=0.1 wait_for_warm_up
    samples=$(sample_verify)
    wait_for_guests
    samples="[$samples, $(sample_verify)]"
    verify_copies >&2
  else
    wait_for_guests
  fi
  convert_result "convert_guest_result + ($samples | convert_verify_samples)" "$run_directory/result.json"
}

# measure_degraded loads a primary whose secondary has crashed. Any other system has started with one copy.
measure_degraded() {
  if [[ $running_system == twindisk ]]; then
    exclude_secondary
    target_flags=("${target_flags[@]:0:4}")
  fi
  start_guests "$@"
  wait_for_guests
  convert_result convert_guest_result "$run_directory/result.json"
}

# measure_lossy PERCENT PROFILE [GUEST_FLAG...] drops that share of the TCP packets in its own network namespace, in
# both directions. A dropped packet may hold several segments, as after a network card has aggregated them.
measure_lossy() {
  require_value PERCENT "$1" '[0-9]+(\.[0-9]+)?'
  start_guests "${@:2}" --warmup 0s --duration 1s
  wait_for_guests
  nft "add table inet loss; add chain inet loss input { type filter hook input priority 0; };
    add rule inet loss input meta l4proto tcp numgen random mod 100000 < $(jq --null-input "$1 * 1000 | round") drop"
  measure_guest "${@:2}" --prefill=false
}

run_on_primary() { "$BIN_DIRECTORY/twindisk" "$@" --config "$run_directory/pair0/a/node.toml" >&2; }

# alternate_phases START STOP runs SECONDS pairs of phases of 0.5 s, one after each command, and then ends the guests.
# Runs on fresh systems differ by more than the ratios that this resolves.
alternate_phases() {
  local index command
  for ((index = 0; index < MEASURED_SECONDS; index++)); do
    for command in "$1" "$2"; do
      "$command"
      sleep 0.05
      start_phase "$command"
      sleep 0.5
      start_phase transition
    done
  done
  sleep 0.01 # The guests must take the signals in their order.
  kill -USR1 "$guest_pid"
  wait_for_guests
  convert_result convert_alternating_result "$run_directory/result.json"
}

start_bitmaps() {
  run_on_primary volume snapshot create "${volumes[@]}" tracked --track --space 1M
  run_on_primary volume snapshot delete "${volumes[@]}" tracked
}

delete_bitmaps() { run_on_primary volume bitmap delete "${volumes[@]}" tracked; }

# measure_tracked PROFILE [GUEST_FLAG...] compares an empty bitmap on each volume with none.
measure_tracked() {
  local volumes
  mapfile -t volumes < <(seq --format 'vm%02g' 0 $((VOLUMES - 1)))
  start_guests "$@" --duration 1h
  wait_for_warm_up
  alternate_phases start_bitmaps delete_bitmaps
}

resume_backup() { kill -CONT "$backup_pid"; }
pause_backup() { kill -STOP "$backup_pid"; }

# measure_backup RATE PROFILE [GUEST_FLAG...] compares a running full backup of a further volume with a paused one.
measure_backup() {
  run_on_primary volume create source --size 3G --sparse
  run_fio --name=fill --ioengine=nbd "--uri=nbd+unix:///source?socket=$run_directory/pair0/a/nbd.sock" --rw=write --bs=1M --iodepth=4
  start_guests "${@:2}" --duration 1h
  wait_for_warm_up
  "$BIN_DIRECTORY/twindisk" backup create "$run_directory/backups" source --rate "$1" --config "$run_directory/pair0/a/node.toml" >&2 &
  backup_pid=$!
  sleep 0.5
  alternate_phases resume_backup pause_backup
}

# count_ticks prints the CPU time of each node and of the kernel's threads as a JSON array, in hundredths of a second.
count_ticks() {
  local index pids pid
  {
    for index in 1 2; do
      IFS=, read -ra pids <<<"${target_flags[2 * index - 5]#*=}"
      for pid in "${pids[@]}"; do cut -d' ' -f14,15 "/proc/$pid/stat"; done | awk '{ sum += $1 + $2 } END { print sum }'
    done
    # A kernel thread's parent is process 2. Its name may hold spaces, and any process may exit meanwhile.
    { cat /proc/[0-9]*/stat 2>/dev/null || true; } | sed 's/.*) //' | awk '$2 == 2 { sum += $12 + $13 } END { print sum + 0 }'
  } | jq --slurp --compact-output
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
    [[ $running_system == twindisk ]] || socket=$run_directory/$volume.sock
    jobs+=("--name=$volume" "--uri=nbd+unix:///$volume?socket=$socket")
  done
  run_fio --ioengine=nbd --size=32M --rw=write --bs=1M "${jobs[@]}"
  ticks=$(count_ticks)
  run_fio --ioengine=nbd --size=32M "${timed_fio_options[@]}" "$@" "${jobs[@]}"
  convert_result "convert_fio_result + convert_ticks($ticks; $(count_ticks); $MEASURED_SECONDS + $warmup_seconds)" "$run_directory/result.json"
}

# create_raw_copies lets the guests write the images themselves: two copies, or while degraded one with RWF_DSYNC.
create_raw_copies() {
  create_run_directory "$storage"
  create_copy_directories
  seq --format 'vm%02g.img' 0 $((VOLUMES - 1)) |
    xargs -I IMAGE truncate --size "$VOLUME_BYTES" "$run_directory"/{primary,secondary}/IMAGE
  protocol=files
  target_flags=(--allow-torn-sectors --socket "$run_directory/primary/{volume}.img")
  if [[ $load == degraded ]]; then
    target_flags+=(--dsync)
  else
    target_flags[2]+=",$run_directory/secondary/{volume}.img"
  fi
}

case $system in
  raw)
    [[ $storage != tmpfs && ($load == guest || $load == degraded) ]] || exit 0
    create_raw_copies
    ;;
  qemu)
    [[ $load == guest || $load == fio ]] || exit 0
    [[ $load != fio ]] || protocol=nbd
    PROTOCOL=$protocol start_system qemu "$storage"
    ;;
  *.sh)
    [[ $load == guest || $load == degraded ]] || exit 0
    LOAD=$load start_system "$system" "$storage"
    ;;
  *)
    [[ -x $system/twindisk ]] || exit_with_error "SYSTEM is '$system', expected qemu, raw, a script or a directory with a twindisk binary"
    [[ $load != @(forwarded|event) || $("$system/twindisk" switchover --help) == *--role-only* ]] || exit 0
    BIN_DIRECTORY=$system
    start_system twindisk "$storage" "${cluster_flags[@]}"
    ;;
esac
"measure_$load" "$@"
