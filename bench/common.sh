# shellcheck shell=bash
# The settings and the systems that the benchmark scripts share. See bench/README.md.

BENCH_DIRECTORY=$(dirname -- "$(realpath -- "${BASH_SOURCE[0]}")")
# shellcheck source=bench/loop-disks.sh
source "$BENCH_DIRECTORY/loop-disks.sh"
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
mirror_script=
primary=a

exit_with_error() {
  echo "$0: $1" >&2
  exit 2
}

# require_value NAME VALUE PATTERN
require_value() {
  [[ $2 =~ ^($3)$ ]] || exit_with_error "$1 is '$2', expected $3"
}

require_storage() { require_value STORAGE "$1" 'tmpfs|disk|loop|one-loop'; }

stop_system() {
  release_disks
  case $running_system in
    twindisk) "$BIN_DIRECTORY/twindisk" cluster down --dir "$run_directory" >&2 || return ;;
    script) "$mirror_script" down "$run_directory" || return ;;
  esac
  running_system=
  remove_loop_disks
  rm -rf -- "$run_directory" "$volatile_directory"
  run_directory='' volatile_directory=''
}

# create_run_directory STORAGE
create_run_directory() {
  local parent=${TMPFS_DIRECTORY:-/dev/shm}
  [[ $1 != *loop ]] || create_loop_disks "$1"
  [[ $1 != disk ]] || parent=${DISK_DIRECTORY:-/var/tmp}
  run_directory=$(mktemp --directory --tmpdir="$parent" twindisk-bench.XXXXXX)
  sync --file-system -- "$run_directory" # The removal of the previous system's images must not disturb this run.
}

# configure_nodes DIRECTORY applies CHECKSUM_CACHE_SIZE and POLLING to a stopped pair, and moves the mapped files
# of its run directories to DIRECTORY on tmpfs, where they are in production. It removes the pair's state.
configure_nodes() {
  local node node_directory
  for node in a b; do
    node_directory=$run_directory/pair0/$node
    sed -i /^log_size/d "$node_directory/node.toml" # A pair that is created without volumes gets a small log.
    [[ -z ${CHECKSUM_CACHE_SIZE:-} ]] ||
      sed -i -e "1i checksum_cache_size = '$CHECKSUM_CACHE_SIZE'" -e '/^checksum_cache_size/d' "$node_directory/node.toml"
    [[ -z ${POLLING:-} ]] || sed -i -e "1i polling = '$POLLING'" -e '/^polling/d' "$node_directory/node.toml"
    # A log keeps its size, and a node takes moved metadata for a copy, so the pair and its witness start again without state.
    rm -rf -- "$node_directory"/{metadata,volatile} "$run_directory/witness/etcd"
    mkdir -- "$1/$node"
    ln -s -- "$1/$node" "$node_directory/volatile"
  done
}

# prepare_nodes [CLUSTER_FLAG...] creates a stopped pair without volumes, with its data on the loop disks if there are any.
prepare_nodes() {
  local node
  volatile_directory=$(mktemp --directory --tmpdir="${TMPFS_DIRECTORY:-/dev/shm}" twindisk-bench.XXXXXX)
  "$BIN_DIRECTORY/twindisk" cluster up --dir "$run_directory" --volumes 0 "$@" >&2
  "$BIN_DIRECTORY/twindisk" cluster down --dir "$run_directory" >&2
  configure_nodes "$volatile_directory"
  for node in a b; do
    [[ -z $loop_directory ]] ||
      sed -i "s|^data_directory.*|data_directory = '$loop_directory/disks/$node'|" "$run_directory/pair0/$node/node.toml"
  done
}

# create_copy_directories creates run_directory/{primary,secondary}, for a system other than twindisk.
create_copy_directories() {
  if [[ -n $loop_directory ]]; then
    ln -s -- "$loop_directory/disks/a" "$run_directory/primary"
    ln -s -- "$loop_directory/disks/b" "$run_directory/secondary"
  else
    mkdir -- "$run_directory"/{primary,secondary}
  fi
}

# start_system twindisk|qemu|SCRIPT STORAGE [CLUSTER_FLAG...] starts a fresh system in run_directory,
# and sets target_flags for twindisk-guest. A SCRIPT has the interface of qemu-quorum.sh.
start_system() {
  local node
  create_run_directory "$2"
  if [[ $1 != twindisk ]]; then
    running_system=script mirror_script=$1
    [[ $1 != qemu ]] || mirror_script=$BENCH_DIRECTORY/qemu-quorum.sh
    create_copy_directories
    "$mirror_script" up "$run_directory" "$VOLUMES" "$VOLUME_BYTES"
    target_flags=(--socket "$run_directory/{volume}.sock" --allow-torn-sectors)
    for node in primary secondary; do
      ! compgen -G "$run_directory/$node/*.pid" >/dev/null ||
        target_flags+=(--server-pid "$node=$(cat -- "$run_directory/$node"/*.pid | paste -sd,)")
    done
  else
    running_system=twindisk
    [[ $2 == tmpfs && -z ${CHECKSUM_CACHE_SIZE:-}${POLLING:-} ]] || prepare_nodes --verify-rate "$VERIFY_RATE" "${@:3}"
    "$BIN_DIRECTORY/twindisk" cluster up --dir "$run_directory" --volumes "$VOLUMES" \
      --volume-size "$VOLUME_BYTES" --verify-rate "$VERIFY_RATE" "${@:3}" >&2
    target_flags=(--node-dir "$run_directory/pair0/a"
      --server-pid "primary=$(<"$run_directory/pair0/a/node.pid")"
      --server-pid "secondary=$(<"$run_directory/pair0/b/node.pid")")
  fi
}

# set_load_command PROFILE PROTOCOL [GUEST_FLAG...] sets load_command, which loads the running system.
set_load_command() {
  load_command=("$GUEST_PROGRAM" "${target_flags[@]}" --volumes "$VOLUMES" --profile "$1" --protocol "$2"
    --prefill --duration "${MEASURED_SECONDS}s" "${@:3}" "${EXTRA_GUEST_FLAGS[@]}")
}

# run_load PROFILE PROTOCOL [GUEST_FLAG...]
run_load() {
  set_load_command "$@"
  "${load_command[@]}"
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

# wait_until COMMAND... polls every POLL_SECONDS.
wait_until() {
  local timeout_ms=$((${TIMEOUT_SECONDS:-60} * 1000))
  local deadline=$(($(get_time_ms) + timeout_ms))
  until "$@" >/dev/null; do
    (($(get_time_ms) < deadline)) || exit_with_error "'$*' did not hold within $timeout_ms ms"
    sleep "${POLL_SECONDS:-0.02}"
  done
}

# verify_copies runs a whole cycle on the node $primary.
verify_copies() {
  "$BIN_DIRECTORY/twindisk" verify run --config "$run_directory/pair0/$primary/node.toml"
}

require_value SECONDS "$MEASURED_SECONDS" '[1-9][0-9]*'
trap stop_system EXIT
trap 'exit 130' INT TERM
