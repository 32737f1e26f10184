# shellcheck shell=bash
# The settings and the single benchmark run that run.sh and compare.sh share. See docs/guest.md.

BENCH_DIRECTORY=$(dirname -- "$(realpath -- "${BASH_SOURCE[0]}")")
BIN_DIRECTORY=${BIN_DIRECTORY:-$BENCH_DIRECTORY/../bin}
VOLUMES=${VOLUMES:-40}
VOLUME_BYTES=${VOLUME_BYTES:-100000595968} # 100 GB, rounded up to a whole MiB
VERIFY_RATE=${VERIFY_RATE:-55MB}
# bash turns SECONDS into a running clock, so the caller's value comes from the initial environment.
MEASURED_SECONDS=$(sed -nz 's/^SECONDS=//p' "/proc/$$/environ" | tr -d '\0')
MEASURED_SECONDS=${MEASURED_SECONDS:-10}
read -ra EXTRA_GUEST_FLAGS <<<"${GUEST_FLAGS:-}"

run_directory=
running_system=

exit_with_error() {
  echo "$0: $1" >&2
  exit 2
}

# require_value NAME VALUE PATTERN
require_value() {
  [[ $2 =~ ^($3)$ ]] || exit_with_error "$1 is '$2', expected $3"
}

require_profile() { require_value PROFILE "$1" 'peak|peak-4k|uniform|commit|neighbor|saturate'; }
require_storage() { require_value STORAGE "$1" 'tmpfs|disk'; }

stop_system() {
  case $running_system in
    twindisk) "$BIN_DIRECTORY/twindisk" cluster down --dir "$run_directory" >&2 || return ;;
    qemu) "$BENCH_DIRECTORY/qemu-quorum.sh" down "$run_directory" || return ;;
  esac
  running_system=
  if [[ -n $run_directory ]]; then
    rm -rf -- "$run_directory"
    run_directory=
  fi
}

# start_system twindisk|qemu tmpfs|disk [CLUSTER_FLAG...] starts a fresh system in
# run_directory, and sets target_flags for twindisk-guest.
start_system() {
  local parent=${TMPFS_DIRECTORY:-/dev/shm} node
  [[ $2 == tmpfs ]] || parent=${DISK_DIRECTORY:-/var/tmp}
  run_directory=$(mktemp --directory --tmpdir="$parent" twindisk-bench.XXXXXX)
  sync --file-system -- "$run_directory" # The removal of the previous system's images must not disturb this run.
  running_system=$1
  if [[ $1 == qemu ]]; then
    "$BENCH_DIRECTORY/qemu-quorum.sh" up "$run_directory" "$VOLUMES" "$VOLUME_BYTES"
    target_flags=(--socket "$run_directory/{volume}.sock" --allow-torn-sectors)
    for node in primary secondary; do
      target_flags+=(--server-pid "$node=$(cat -- "$run_directory/$node"/*.pid | paste -sd,)")
    done
  else
    "$BIN_DIRECTORY/twindisk" cluster up --dir "$run_directory" --volumes "$VOLUMES" \
      --volume-size "$VOLUME_BYTES" --verify-rate "$VERIFY_RATE" "${@:3}" >&2
    target_flags=(--node-dir "$run_directory/pair0/a"
      --server-pid "primary=$(<"$run_directory/pair0/a/node.pid")"
      --server-pid "secondary=$(<"$run_directory/pair0/b/node.pid")")
  fi
}

# start_named_system qemu|plaintext|tls tmpfs|disk is start_system without progress messages.
start_named_system() {
  require_value SYSTEM "$1" 'qemu|plaintext|tls'
  require_storage "$2"
  case $1 in
    qemu) start_system qemu "$2" ;;
    plaintext) start_system twindisk "$2" --plaintext 2>/dev/null ;;
    tls) start_system twindisk "$2" 2>/dev/null ;;
  esac
}

# run_load PROFILE PROTOCOL [GUEST_FLAG...] loads the running system.
run_load() {
  "$BIN_DIRECTORY/twindisk-guest" "${target_flags[@]}" --volumes "$VOLUMES" --profile "$1" --protocol "$2" \
    --prefill --duration "${MEASURED_SECONDS}s" "${@:3}" "${EXTRA_GUEST_FLAGS[@]}"
}

# count_server_ticks prints the CPU time of both nodes, in hundredths of a second.
count_server_ticks() {
  find "$run_directory" -name '*.pid' ! -name witness.pid -exec cat {} + |
    while read -r pid; do cut -d' ' -f14,15 "/proc/$pid/stat"; done | awk '{ sum += $1 + $2 } END { print sum }'
}

verify_copies() {
  "$BIN_DIRECTORY/twindisk" verify run --config "$run_directory/pair0/a/node.toml"
}

require_value SECONDS "$MEASURED_SECONDS" '[1-9][0-9]*'
trap stop_system EXIT
trap 'exit 130' INT TERM
