# shellcheck shell=bash disable=SC2034,SC2154
# The loads of measure.sh whose guests stay on node a while the role may leave it. They use its variables and functions.

# The time from the start of a slow disk until its guests are measured.
readonly SLOW_DISK_SECONDS=10

move_role() {
  "$BIN_DIRECTORY/twindisk" switchover --role-only --config "$run_directory/pair0/a/node.toml" >&2
  primary=$1
}

# run_last_phase NAME SECONDS measures the last phase of a load.
run_last_phase() {
  start_phase "$1"
  sleep "$2"
  kill -USR1 "$guest_pid"
  wait_for_guests
}

# measure_forwarded PROFILE [GUEST_FLAG...] reports the guests' latencies before and after the role has left their node.
measure_forwarded() {
  start_guests "$@" --duration 1h
  wait_for_warm_up
  sleep "$MEASURED_SECONDS"
  start_phase role-change
  move_role b
  sleep 2
  run_last_phase forwarded "$MEASURED_SECONDS"
  verify_copies >&2
  convert_result '{local_p50: .segments[0].write.p50_us, local_p99: .segments[0].write.p99_us} + (.segments[2].write | {p50: .p50_us, p99: .p99_us})
    | .forwarded_ratio = .p99 / .local_p99' "$run_directory/result.json"
}

# measure_event role-change|fail-NODE|hang-NODE|slow-NODE PROFILE [GUEST_FLAG...] runs one load through that event.
# A slow disk gets SLOW_IOPS reads and as many writes a second.
measure_event() {
  local node=${1#*-} phase_seconds=$(((MEASURED_SECONDS + 1) / 2)) mount_point
  require_value EVENT "$1" 'role-change|(fail|hang|slow)-[ab]'
  [[ $1 == role-change ]] || require_value STORAGE "$storage" loop
  mount_point=$loop_directory/disks/$node
  target_flags=("${target_flags[@]:0:2}")
  start_guests "${@:2}" --duration 1h
  wait_for_warm_up
  sleep "$phase_seconds"
  start_phase event
  case $1 in
    role-change) move_role b ;;
    fail-*) xfs_io -x -c shutdown "$mount_point" ;;
    hang-*) fsfreeze --freeze "$mount_point" ;;
    slow-*) limit_disk "$(findmnt --noheadings --output SOURCE "$mount_point")" "${SLOW_IOPS:-2000}" ;;
  esac
  sleep "$([[ $1 == slow-* ]] && echo "$SLOW_DISK_SECONDS" || echo "$OUTAGE_DRAIN_SECONDS")"
  run_last_phase later "$phase_seconds"
  convert_result "convert_failure_result(\$names | split(\" \")) + (.segments[2].write | {p99: .p99_us})" \
    --arg names "${phase_names[*]}" "$run_directory/result.json"
}
