# shellcheck shell=bash
# The settings and the systems that the benchmark scripts share. See docs/guest.md.

BENCH_DIRECTORY=$(dirname -- "$(realpath -- "${BASH_SOURCE[0]}")")
BIN_DIRECTORY=${BIN_DIRECTORY:-$BENCH_DIRECTORY/../bin}
GUEST_PROGRAM=$BIN_DIRECTORY/twindisk-guest
VOLUMES=${VOLUMES:-40}
VOLUME_BYTES=${VOLUME_BYTES:-100000595968} # 100 GB, rounded up to a whole MiB
VERIFY_RATE=${VERIFY_RATE:-55MB}
# bash turns SECONDS into a running clock, so the caller's value comes from the initial environment.
MEASURED_SECONDS=$(sed -nz 's/^SECONDS=//p' "/proc/$$/environ" | tr -d '\0')
MEASURED_SECONDS=${MEASURED_SECONDS:-10}
read -ra EXTRA_GUEST_FLAGS <<<"${GUEST_FLAGS:-}"

run_directory=
volatile_directory=
running_system=

exit_with_error() {
  echo "$0: $1" >&2
  exit 2
}

# require_value NAME VALUE PATTERN
require_value() {
  [[ $2 =~ ^($3)$ ]] || exit_with_error "$1 is '$2', expected $3"
}

require_storage() { require_value STORAGE "$1" 'tmpfs|disk'; }

stop_system() {
  case $running_system in
    twindisk) "$BIN_DIRECTORY/twindisk" cluster down --dir "$run_directory" >&2 || return ;;
    qemu) "$BENCH_DIRECTORY/qemu-quorum.sh" down "$run_directory" || return ;;
  esac
  running_system=
  rm -rf -- "$run_directory" "$volatile_directory"
  run_directory='' volatile_directory=''
}

# create_run_directory tmpfs|disk
create_run_directory() {
  local parent=${TMPFS_DIRECTORY:-/dev/shm}
  [[ $1 == tmpfs ]] || parent=${DISK_DIRECTORY:-/var/tmp}
  run_directory=$(mktemp --directory --tmpdir="$parent" twindisk-bench.XXXXXX)
  sync --file-system -- "$run_directory" # The removal of the previous system's images must not disturb this run.
}

# prepare_nodes [CLUSTER_FLAG...] creates a stopped pair without volumes. It applies CHECKSUM_CACHE_SIZE,
# and moves the mapped files of the run directories to tmpfs, where they are in production.
prepare_nodes() {
  local node node_directory
  volatile_directory=$(mktemp --directory --tmpdir="${TMPFS_DIRECTORY:-/dev/shm}" twindisk-bench.XXXXXX)
  "$BIN_DIRECTORY/twindisk" cluster up --dir "$run_directory" --volumes 0 "$@" >&2
  "$BIN_DIRECTORY/twindisk" cluster down --dir "$run_directory" >&2
  for node in a b; do
    node_directory=$run_directory/pair0/$node
    [[ -z ${CHECKSUM_CACHE_SIZE:-} ]] ||
      sed -i -e "1i checksum_cache_size = '$CHECKSUM_CACHE_SIZE'" -e '/^checksum_cache_size/d' "$node_directory/node.toml"
    mkdir -p -- "$node_directory/volatile"
    mv -- "$node_directory/volatile" "$volatile_directory/$node"
    ln -s -- "$volatile_directory/$node" "$node_directory/volatile"
  done
}

# start_system twindisk|qemu tmpfs|disk [CLUSTER_FLAG...] starts a fresh system in
# run_directory, and sets target_flags for twindisk-guest.
start_system() {
  local node
  create_run_directory "$2"
  running_system=$1
  if [[ $1 == qemu ]]; then
    "$BENCH_DIRECTORY/qemu-quorum.sh" up "$run_directory" "$VOLUMES" "$VOLUME_BYTES"
    target_flags=(--socket "$run_directory/{volume}.sock" --allow-torn-sectors)
    for node in primary secondary; do
      target_flags+=(--server-pid "$node=$(cat -- "$run_directory/$node"/*.pid | paste -sd,)")
    done
  else
    [[ $2 == tmpfs && -z ${CHECKSUM_CACHE_SIZE:-} ]] || prepare_nodes --verify-rate "$VERIFY_RATE" "${@:3}"
    "$BIN_DIRECTORY/twindisk" cluster up --dir "$run_directory" --volumes "$VOLUMES" \
      --volume-size "$VOLUME_BYTES" --verify-rate "$VERIFY_RATE" "${@:3}" >&2
    target_flags=(--node-dir "$run_directory/pair0/a"
      --server-pid "primary=$(<"$run_directory/pair0/a/node.pid")"
      --server-pid "secondary=$(<"$run_directory/pair0/b/node.pid")")
  fi
}

# run_load PROFILE PROTOCOL [GUEST_FLAG...] loads the running system.
run_load() {
  "$GUEST_PROGRAM" "${target_flags[@]}" --volumes "$VOLUMES" --profile "$1" --protocol "$2" \
    --prefill --duration "${MEASURED_SECONDS}s" "${@:3}" "${EXTRA_GUEST_FLAGS[@]}"
}

get_time_ms() { echo $((${EPOCHREALTIME//[.,]/} / 1000)); }
signal_node() { kill "-$1" "$(<"$run_directory/pair0/$2/node.pid")"; }
start_node() { ("$BIN_DIRECTORY/twindisk" node --config "$run_directory/pair0/$1/node.toml" &>>"$run_directory/pair0/$1/node.log" &); }

# get_status NODE JQ_FILTER fails if the result is false.
get_status() {
  "$BIN_DIRECTORY/twindisk" status --json --config "$run_directory/pair0/$1/node.toml" 2>/dev/null | jq --exit-status --raw-output "$2"
}

# is_measuring PROGRESS_FILE reports whether twindisk-guest has finished its warm-up.
is_measuring() { [[ -e $1 && $(<"$1") =~ [0-9]/\ *[0-9]+\ s ]]; }

wait_until() {
  local timeout_ms=60000
  local deadline=$(($(get_time_ms) + timeout_ms))
  until "$@" >/dev/null; do
    (($(get_time_ms) < deadline)) || exit_with_error "'$*' did not hold within $timeout_ms ms"
    sleep 0.02
  done
}

verify_copies() {
  "$BIN_DIRECTORY/twindisk" verify run --config "$run_directory/pair0/a/node.toml"
}

require_value SECONDS "$MEASURED_SECONDS" '[1-9][0-9]*'
trap stop_system EXIT
trap 'exit 130' INT TERM
