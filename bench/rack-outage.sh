#!/usr/bin/env bash
# Takes the volatile state from both nodes under `peak`, with full-size volumes that show no holes. It then loses one
# node while the pair still compares the marked regions, and prints the times and the write latencies as JSON.
# It fails on a wrong read, on a failed one while both nodes run, and on a report that the last writes before the outage do not explain.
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
# A write may be missing from the logs for one background commit. MAX_UNLISTED_MS also allows for a stall of that.
readonly MAX_UNLISTED_MS=100 LIMIT_PATH=/sys/fs/cgroup/blkio/blkio.throttle.read_bps_device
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

# allocate_images NODE gives its new images unwritten extents.
allocate_images() {
  local image
  for image in "$loop_directory/disks/$1"/volumes/*.img; do fallocate --length "$VOLUME_BYTES" "$image"; done
}

# mark_extents_written NODE DEVICE ends the holes of a stopped node. Its device holds zeros there, so the content is unchanged and takes no memory.
mark_extents_written() {
  local disk=$loop_directory/disks/$1 image index commands=()
  for image in "$disk"/volumes/*.img; do
    commands+=(-c "inode $(stat --format %i "$image")")
    for index in $(xfs_bmap "$image" | awk 'NR > 1 { print NR - 2 }'); do commands+=(-c "write u3.bmx[$index].extentflag 0"); done
  done
  wait_until unmount_device "$2"
  xfs_db -x "${commands[@]}" "$2" >/dev/null
  mount "$2" "$disk"
  for image in "$disk"/volumes/*.img; do
    [[ $(xfs_io -r -c 'seek -h 0' "$image") == *$'HOLE\t'"$VOLUME_BYTES" ]] || exit_with_error "$image still has a hole"
  done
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

# explain_reports counts the reported blocks by cause. It also prints the greatest time from the latest write of such a block to the outage.
explain_reports() {
  "$BIN_DIRECTORY/twindisk" verify report --json --config "$run_directory/pair0/$primary/node.toml" |
    jq --compact-output --slurpfile history "$run_directory/outage.jsonl" '
      ($history | map(select(.event == "reply" and .error == null).time_ns) | max) as $outage_ns
      | ($history | map(select(.event == "request" and .op == "write")) | group_by(.volume) | INDEX(.[0].volume)) as $writes
      | [.divergences[]? | {cause, volume, offset: range(.offset; .offset + .length; 4096)}] as $blocks
      | def get_write_ns: . as {$volume, $offset} | [$writes[$volume][]? | select(.offset < $offset + 4096 and .offset + .length > $offset).time_ns] | max // 0;
      {blocks: ($blocks | group_by(.cause) | map({(.[0].cause): length}) | add), oldest_write_ms: ($blocks | map(($outage_ns - get_write_ns) / 1e6) | max)}'
}

FILE_SYSTEM=xfs LOOP_DISK_BYTES=$((VOLUMES * VOLUME_BYTES + (64 << 30))) start_system twindisk loop
allocate_images a
allocate_images b
"$BIN_DIRECTORY/twindisk" cluster down --dir "$run_directory" >&2
mark_extents_written a "${loop_devices[0]}"
mark_extents_written b "${loop_devices[1]}"
"$BIN_DIRECTORY/twindisk" cluster up --dir "$run_directory" --volumes "$VOLUMES" --volume-size "$VOLUME_BYTES" --verify-rate "$VERIFY_RATE" >&2
wait_for_status '(.unchecked | length) == 0'
limit_reads "${READ_BYTES_PER_SECOND:-0}"

target_flags=("${target_flags[@]:0:2}" --failover-dir "$run_directory/pair0/b")
start_guests normal
sleep "$MEASURED_SECONDS"
stop_guests_without_error normal

start_guests outage --prefill=false --any-initial-data --record "$run_directory/outage.jsonl"
outage_ms=$(get_time_ms)
signal_node STOP a
kill_node b
kill_node a
kill -TERM "$guest_pid"
wait "$guest_pid" 2>/dev/null || true
rm -f -- "$run_directory"/pair0/[ab]/volatile/*
start_node a
start_node b
wait_for_status .serving
serving_ms=$(($(get_time_ms) - outage_ms))

start_guests recovery --prefill=false --any-initial-data
wait_for_status .would_take_over
in_sync_ms=$(($(get_time_ms) - outage_ms))
stop_guests_without_error recovery

start_guests comparison --prefill=false --any-initial-data
checked_bytes=$(get_checked_bytes)
sleep "$MEASURED_SECONDS"
checked_bytes=$(($(get_checked_bytes) - checked_bytes))
stop_guests_without_error comparison
get_status "$primary" '.would_take_over and (.unchecked | length) > 0' >/dev/null ||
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

# Each read of a marked block compares it, so this finds all differences that the outage has left.
start_node "$lost_node"
wait_for_status .would_take_over
target_flags=(--node-dir "$run_directory/pair0/$primary")
run_load saturate-read vhost-user --json --quiet --touched 1GiB "${guest_flags[@]}" --block-size 256KiB --prefill=false --any-initial-data \
  >"$run_directory/reads.json" || exit_with_error "reads fail after the rejoin: $(jq --compact-output '.problems[:2]' "$run_directory/reads.json")"
reports=$(explain_reports)

jq --slurp --compact-output ". as [\$normal, \$comparison, \$loss] | {
  serving_ms: $serving_ms, in_sync_ms: $in_sync_ms, reports: $reports,
  writes_per_second: {normal: \$normal.writes_per_second, comparison: \$comparison.writes_per_second},
  normal: (\$normal.write | {p50_us, p99_us}), comparison: (\$comparison.write | {p50_us, p99_us}),
  comparison_ratio: (\$comparison.write.p99_us / \$normal.write.p99_us), checked_mb_per_second: ($checked_bytes / 1e6 / $MEASURED_SECONDS),
  node_loss_ms: $loss_ms, errors_after_node_loss: \$loss.errors}" "$run_directory"/{normal,comparison,loss}.json
jq --exit-status ".oldest_write_ms <= $MAX_UNLISTED_MS" <<<"$reports" >/dev/null || exit_with_error "the outage does not explain all reports"
