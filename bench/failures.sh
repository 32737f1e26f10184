# shellcheck shell=bash disable=SC2154
# The loads of measure.sh that fail a node. They use its variables and functions.

phase_names=(normal)
# An open-loop load needs this long to work off the requests of a short stall, and of one that lasts seconds.
readonly DRAIN_SECONDS=0.5 OUTAGE_DRAIN_SECONDS=3
readonly EXCLUSION_MESSAGE='new term.*degraded=true' SERVING_MESSAGE='this node serves as the primary'
# Release 0.2.1 starts no resync if there is nothing to compare.
readonly RESYNC_END_MESSAGE='(resync finished|resync=false)'
declare -A log_line_counts

# start_phase NAME makes the guests measure what follows separately.
start_phase() {
  kill -USR2 "$guest_pid"
  phase_names+=("$1")
}

# kill_node NODE [SIGNAL] returns once its process is exiting. The next one waits for its locks.
kill_node() {
  local node_pid
  node_pid=$(<"$run_directory/pair0/$1/node.pid")
  kill "-${2:-KILL}" "$node_pid"
  while grep -qs . "/proc/$node_pid"/task/*/cmdline; do :; done
}

# follow_logs makes wait_for_message ignore what the nodes have logged so far.
follow_logs() {
  local node
  for node in a b; do log_line_counts[$node]=$(wc --lines <"$run_directory/pair0/$node/node.log"); done
}

# find_message REGEX searches the lines that the primary has logged since follow_logs. It starts no process.
find_message() {
  local line lines
  mapfile -t -s "${log_line_counts[$primary]}" lines <"$run_directory/pair0/$primary/node.log"
  for line in "${lines[@]}"; do
    [[ ! $line =~ $1 ]] || return 0
  done
  return 1
}

# get_message_time_ms REGEX prints the time of the primary's latest such message.
get_message_time_ms() {
  date --date "$(sed -nE "s/^time=([^ ]+).*$1.*/\1/p" "$run_directory/pair0/$primary/node.log" | tail --lines=1)" +%s%3N
}

# wait_for_message REGEX replaces wait_for_status while the guests measure: polling `status` would raise their p99.
wait_for_message() { wait_until find_message "$1"; }

# wait_for_status JQ_FILTER polls slowly, because each `status` takes CPU time from the nodes.
wait_for_status() { POLL_SECONDS=0.1 wait_until get_status "$primary" "$1"; }

exclude_secondary() {
  follow_logs
  signal_node KILL b
  wait_for_message "$EXCLUSION_MESSAGE"
}

# serve_alone_and_rejoin NODE runs the phases that follow the loss of NODE.
serve_alone_and_rejoin() {
  sleep "$DRAIN_SECONDS"
  start_phase degraded
  sleep "$phase_seconds"
  start_phase resync
  start_node "$1"
}

inject_crash() {
  exclude_secondary
  serve_alone_and_rejoin b
}

inject_silence() {
  signal_node STOP b
  wait_for_message "$EXCLUSION_MESSAGE"
  kill_node b
  serve_alone_and_rejoin b
}

inject_takeover() {
  kill_node a
  primary=b
  wait_for_message "$SERVING_MESSAGE"
  sleep 2 # The guests restart, and read back what they wrote.
  serve_alone_and_rejoin a
}

# restart_nodes DRAIN_SECONDS NODE... starts the daemons of a pair that does not serve. The resync
# may end before the guests' backlog, so its phase lasts for at least 2 s, in which the images are checked.
restart_nodes() {
  local node
  for node in "${@:2}"; do start_node "$node"; done
  wait_for_message "$SERVING_MESSAGE"
  sleep "$1"
  start_phase resync
  sleep 2
}

inject_restart() {
  kill_node a
  restart_nodes "$DRAIN_SECONDS" a
}

# inject_outage makes both nodes lose their volatile state, as after a power loss. The disks lose nothing.
inject_outage() {
  signal_node STOP a
  kill_node b
  kill_node a
  rm -f -- "$run_directory"/pair0/[ab]/volatile/*
  restart_nodes "$OUTAGE_DRAIN_SECONDS" a b
}

# measure_failure FAULT PROFILE [GUEST_FLAG...] runs one load through a failure, until the pair is in sync again.
# The phases normal, degraded and recovered each last half of SECONDS.
measure_failure() {
  local fault=$1 phase_seconds=$(((MEASURED_SECONDS + 1) / 2)) start_ms sync_ms serving_ms=null
  require_value FAULT "$fault" 'crash|silence|takeover|restart|outage'
  target_flags=("${target_flags[@]:0:2}" --reconnect)
  [[ $fault != takeover ]] || target_flags+=(--failover-dir "$run_directory/pair0/b")
  start_guests "${@:2}" --duration 1h
  wait_for_warm_up
  follow_logs
  sleep "$phase_seconds"
  start_phase failure
  start_ms=$(get_time_ms)
  "inject_$fault"
  sleep 0.01 # Two signals in quick succession would merge.
  wait_for_message "$RESYNC_END_MESSAGE"
  start_phase recovered
  sleep "$phase_seconds"
  kill -USR1 "$guest_pid"
  wait_for_guests
  sync_ms=$(($(get_message_time_ms "$RESYNC_END_MESSAGE") - start_ms))
  [[ $fault == @(crash|silence) ]] || serving_ms=$(($(get_message_time_ms "$SERVING_MESSAGE") - start_ms))
  get_status "$primary" .would_take_over >/dev/null || exit_with_error "the pair cannot fail over after the resync"
  # After an outage, the first cycle may report the writes that no log lists.
  [[ $fault != outage ]] || verify_copies >&2 || true
  verify_copies >&2
  convert_result "convert_failure_result(\$names | split(\" \")) + {sync_ms: $sync_ms, serving_ms: $serving_ms} | drop_missing" \
    --arg names "${phase_names[*]}" "$run_directory/result.json"
}

# measure_resync PROFILE [GUEST_FLAG...] times the return of a secondary that missed a load, without guests.
measure_resync() {
  local start_ms seconds
  target_flags=("${target_flags[@]:0:2}")
  start_guests "$@" # It allocates the blocks on both nodes, so that the resync overwrites.
  wait_for_guests
  exclude_secondary
  start_guests "$@"
  wait_for_guests
  start_node b
  wait_for_message "$RESYNC_END_MESSAGE"
  wait_for_status .would_take_over
  start_ms=$(get_message_time_ms 'connected to the peer')
  seconds="($(($(get_message_time_ms "$RESYNC_END_MESSAGE") - start_ms)) / 1000)"
  get_status a "{sync_ms: ($seconds * 1000), mb_per_second: (.resync.copied_bytes / 1e6 / $seconds)} | tojson"
  verify_copies >&2
}

# measure_rebuild idle|loaded PROFILE [GUEST_FLAG...] times the first copy to a secondary whose disk was replaced.
measure_rebuild() {
  local start_ms seconds data_directory=$run_directory/pair0/b latencies={}
  require_value MODE "$1" 'idle|loaded'
  target_flags=("${target_flags[@]:0:2}")
  start_guests "${@:2}" --warmup 0s --duration 10ms
  wait_for_guests
  exclude_secondary
  kill_node b
  [[ -z $loop_directory ]] || data_directory=$loop_directory/disks/b
  rm -rf -- "$data_directory"/{metadata,volumes} "$run_directory"/pair0/b/volatile/*
  sync --file-system -- "$data_directory"
  [[ -z ${MIN_RATE:-} ]] || run_on_primary resync set --min-rate "$MIN_RATE"
  if [[ $1 == loaded ]]; then
    start_guests "${@:2}" --prefill=false --any-initial-data --duration 1h
    wait_for_warm_up
    sleep $(((MEASURED_SECONDS + 1) / 2))
  fi
  start_node b
  wait_for_message 'resync started'
  [[ $1 == idle ]] || start_phase rebuild
  TIMEOUT_SECONDS=600 wait_for_message "$RESYNC_END_MESSAGE"
  if [[ $1 == loaded ]]; then
    kill -USR1 "$guest_pid"
    wait_for_guests
    latencies=$(convert_result '.segments | map(.write)
      | {p99: .[1].p99_us, p999: .[1].p999_us, resync_ratio: (.[1].p99_us / .[0].p99_us)}' "$run_directory/result.json")
  fi
  start_ms=$(get_message_time_ms 'resync started')
  seconds="($(($(get_message_time_ms "$RESYNC_END_MESSAGE") - start_ms)) / 1000)"
  get_status a "{mb_per_second: (.resync.copied_bytes / 1e6 / $seconds)} + $latencies | tojson"
  wait_for_status .would_take_over
  verify_copies >&2
}
