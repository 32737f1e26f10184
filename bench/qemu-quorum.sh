#!/usr/bin/env bash
# Runs the benchmark's peer: a two-copy synchronous mirror made of qemu-storage-daemon.
#
#   qemu-quorum.sh up DIRECTORY VOLUME_COUNT VOLUME_BYTES
#   qemu-quorum.sh down DIRECTORY
#
# Volume vmNN is served on DIRECTORY/vmNN.sock: by vhost-user-blk, or with PROTOCOL=nbd as the
# NBD export vmNN. It is a quorum of a local sparse file and an NBD export of the secondary, so a
# write or flush completes on both copies before its reply, and reads are local.
# DIRECTORY/{primary,secondary}/*.pid name the daemons.
#
# The configuration is the fastest that was found for QEMU 7.2: direct native AIO, eight
# daemons for each node (it aborts when a client leaves an export that has an iothread), and a
# Unix socket as the link (loopback TCP adds stalls of tens of milliseconds).
set -euo pipefail
shopt -s nullglob

readonly DAEMONS_PER_NODE=8 QUEUE_COUNT=4

exit_with_usage() {
  echo "usage: $0 up DIRECTORY VOLUME_COUNT VOLUME_BYTES | down DIRECTORY" >&2
  exit 2
}

start_daemon() {
  local node=$1 shard=$2 index volume image export_type=nbd
  # QEMU's option syntax escapes a comma by doubling it.
  local option_directory=${directory//,/,,}
  local options=(--nbd-server "addr.type=unix,addr.path=$option_directory/$node/$shard.sock")
  for ((index = shard; index < volume_count; index += DAEMONS_PER_NODE)); do
    printf -v volume 'vm%02d' "$index"
    truncate --size "$volume_bytes" "$directory/$node/$volume.img"
    image="driver=file,cache.direct=on,aio=native,filename=$option_directory/$node/$volume.img"
    if [[ $node == secondary ]]; then
      options+=(--blockdev "node-name=$volume,$image")
    else
      options+=(
        --blockdev "node-name=local-$volume,$image"
        --blockdev "node-name=remote-$volume,driver=nbd,export=$volume,server.type=unix,server.path=$option_directory/secondary/$shard.sock"
        --blockdev "node-name=$volume,driver=quorum,vote-threshold=2,read-pattern=fifo,children.0=local-$volume,children.1=remote-$volume"
      )
      if [[ ${PROTOCOL:-} == nbd ]]; then
        ln -sf "primary/$shard.sock" "$directory/$volume.sock"
      else
        export_type="vhost-user-blk,num-queues=$QUEUE_COUNT,addr.type=unix,addr.path=$option_directory/$volume.sock"
      fi
    fi
    options+=(--export "type=$export_type,id=$volume,node-name=$volume,writable=on")
  done
  qemu-storage-daemon --daemonize --pidfile "$directory/$node/$shard.pid" "${options[@]}"
}

start_daemons() {
  local node shard
  trap stop_daemons EXIT
  for node in secondary primary; do
    mkdir -p -- "$directory/$node"
    for ((shard = 0; shard < DAEMONS_PER_NODE && shard < volume_count; shard++)); do
      start_daemon "$node" "$shard"
    done
  done
  trap - EXIT
}

# The PID file's path among a process's arguments proves that the PID was not reused.
is_running() {
  grep -qsxzF -- "$2" "/proc/$1/cmdline"
}

stop_daemons() {
  local pid_file pid
  for pid_file in "$directory"/{primary,secondary}/*.pid; do
    pid=$(<"$pid_file")
    if is_running "$pid" "$pid_file"; then
      kill -KILL "$pid"
    fi
    while is_running "$pid" "$pid_file"; do
      sleep 0.02
    done
    rm -f -- "$pid_file"
  done
}

(($# >= 2)) || exit_with_usage
directory=$(realpath --canonicalize-missing -- "$2")
if [[ $1 == up && $# == 4 && $3 =~ ^[1-9][0-9]*$ && $4 =~ ^[1-9][0-9]*$ ]]; then
  volume_count=$3 volume_bytes=$4
  if [[ -e $directory/primary/vm00.img ]]; then
    echo "$0: $directory already holds a mirror" >&2
    exit 2
  fi
  start_daemons
elif [[ $1 == down && $# == 2 ]]; then
  stop_daemons
else
  exit_with_usage
fi
