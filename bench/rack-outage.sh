#!/usr/bin/env bash
# Takes the volatile state from both nodes under `peak`, with full-size volumes that show no holes. It then loses one
# node while the pair still compares the marked regions, and prints the times and the write latencies as JSON.
# It fails on a wrong read, and on a failed one before that loss.
# It needs root: each node's images are on XFS, on a loop device in memory.
#
# Usage: rack-outage.sh [a|b [GUEST_FLAG...]]
#   a|b is the node that is lost (b). SECONDS is the length of each phase. READ_BYTES_PER_SECOND limits
#   the reads of each node's disk, and needs the blkio controller of cgroup v1.
set -euo pipefail
shopt -s inherit_errexit
# shellcheck source=bench/common.sh
source "$(dirname -- "$0")/common.sh"
# shellcheck source=bench/failures.sh
source "$BENCH_DIRECTORY/failures.sh"

lost_node=${1:-b} guest_flags=("${@:2}")
require_value NODE "$lost_node" 'a|b'
readonly SEED_BYTES=$((256 << 20)) LIMIT_PATH=/sys/fs/cgroup/blkio/blkio.throttle.read_bps_device
guest_pid=''

# limit_reads BYTES_PER_SECOND applies to both disks. 0 removes the limit.
limit_reads() {
  local device
  [[ -n ${READ_BYTES_PER_SECOND:-} ]] || return 0
  for device in "${loop_devices[@]}"; do echo "$(<"/sys/block/${device#/dev/}/dev") $1" >"$LIMIT_PATH"; done
}

clean_up() {
  set +e
  [[ -z $guest_pid ]] || kill -KILL "$guest_pid" 2>/dev/null
  limit_reads 0
  stop_system
}
trap clean_up EXIT

# fill_holes NODE replaces the holes of its new images with reflinks of written zeros, which leaves their content unchanged.
fill_holes() {
  local disk=$loop_directory/disks/$1 offset image
  head --bytes "$SEED_BYTES" /dev/zero >"$disk/seed"
  for ((offset = 0; offset < VOLUME_BYTES; offset += SEED_BYTES)); do
    echo "reflink -q $disk/seed 0 $offset $SEED_BYTES"
  done | xfs_io -f "$disk/template" >/dev/null
  for image in "$disk"/volumes/*.img; do xfs_io -c "reflink -q $disk/template 0 0 $VOLUME_BYTES" "$image"; done
}

# start_guests NAME [GUEST_FLAG...] returns once they measure. They read nothing back, which would compare every touched block.
start_guests() {
  set_load_command peak vhost-user --json --touched 1GiB --warmup 1s --duration 1h --read-back=false "${guest_flags[@]}" "${@:2}"
  "${load_command[@]}" >"$run_directory/$1.json" 2>"$run_directory/$1.log" &
  guest_pid=$!
  wait_until is_measuring "$run_directory/$1.log"
}

stop_guests() {
  local stopped_pid=$guest_pid
  guest_pid=''
  kill -USR1 "$stopped_pid"
  wait "$stopped_pid"
}

# stop_guests_without_error NAME
stop_guests_without_error() {
  stop_guests || exit_with_error "the guests of phase $1 failed: $(jq --compact-output '.problems[:2]' "$run_directory/$1.json")"
}

# get_checked_bytes prints how much of its unchecked images the primary has read.
get_checked_bytes() { get_status "$primary" '[.unchecked[]?.done_bytes] | min // 0'; }

FILE_SYSTEM=xfs start_system twindisk loop
fill_holes a
fill_holes b
limit_reads "${READ_BYTES_PER_SECOND:-0}"

target_flags=("${target_flags[@]:0:2}" --failover-dir "$run_directory/pair0/b")
start_guests normal
sleep "$MEASURED_SECONDS"
stop_guests_without_error normal

start_guests outage --prefill=false --any-initial-data
outage_ms=$(get_time_ms)
signal_node STOP a
kill_node b
kill_node a
kill -KILL "$guest_pid"
wait "$guest_pid" 2>/dev/null || true
rm -f -- "$run_directory"/pair0/[ab]/volatile/*
start_node a
start_node b
wait_for_status .serving
serving_ms=$(($(get_time_ms) - outage_ms))

start_guests recovery --prefill=false --any-initial-data
wait_for_status .can_fail_over
in_sync_ms=$(($(get_time_ms) - outage_ms))
stop_guests_without_error recovery

start_guests comparison --prefill=false --any-initial-data
checked_bytes=$(get_checked_bytes)
sleep "$MEASURED_SECONDS"
checked_bytes=$(($(get_checked_bytes) - checked_bytes))
stop_guests_without_error comparison
get_status "$primary" '.can_fail_over and (.unchecked | length) > 0' >/dev/null ||
  exit_with_error "the pair is not comparing its images: $(get_status "$primary" '{state, problems} | tojson')"

start_guests loss --prefill=false --any-initial-data
loss_ms=$(get_time_ms)
kill_node "$lost_node"
[[ $lost_node == b ]] || primary=b
wait_for_status '.serving and .state == "degraded"'
loss_ms=$(($(get_time_ms) - loss_ms))
sleep "$MEASURED_SECONDS"
stop_guests || true # A block that holds an unlisted write, and was not yet compared, fails its reads.
jq --exit-status '.mismatches == 0 and .least_guest_writes > 0' "$run_directory/loss.json" >/dev/null ||
  exit_with_error "the survivor does not serve: $(jq --compact-output '.problems[:2]' "$run_directory/loss.json")"

jq --slurp --compact-output ". as [\$normal, \$comparison, \$loss] | {
  serving_ms: $serving_ms, in_sync_ms: $in_sync_ms, reports: $(get_status "$primary" .divergence_count),
  normal: (\$normal.write | {p50_us, p99_us}), comparison: (\$comparison.write | {p50_us, p99_us}),
  comparison_ratio: (\$comparison.write.p99_us / \$normal.write.p99_us), checked_mb_per_second: ($checked_bytes / 1e6 / $MEASURED_SECONDS),
  node_loss_ms: $loss_ms, errors_after_node_loss: \$loss.errors}" "$run_directory"/{normal,comparison,loss}.json
