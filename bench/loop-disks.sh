# shellcheck shell=bash
# Disks that model those of a server: loop devices in memory, without a volatile cache, and with a
# journaled file system. They need root. common.sh sources this file.

loop_directory=
loop_devices=()
declare -A limited_devices=()

# mount_loop_disk MOUNT_POINT
mount_loop_disk() {
  local backing_file=$loop_directory/${#loop_devices[@]}.img device mount_options=defaults
  truncate --size "${TOUCHED_DISK_BYTES:-${LOOP_DISK_BYTES:-64G}}" "$backing_file"
  # A first write to a page of tmpfs takes several times as long as any later one, which is unlike a disk.
  [[ -z ${TOUCHED_DISK_BYTES:-} ]] || dd if=/dev/zero of="$backing_file" bs=4M count="$TOUCHED_DISK_BYTES" iflag=count_bytes conv=notrunc status=none
  device=$(losetup --find --show "$backing_file")
  loop_devices+=("$device")
  if [[ ${FILE_SYSTEM:-ext4} == xfs ]]; then
    mkfs.xfs -q -K -l size=64m "$device"
  else
    mkfs.ext4 -q -T largefile4 -J size=64 -E lazy_itable_init=0,lazy_journal_init=0,nodiscard "$device"
    mount_options=no_prefetch_block_bitmaps # That work of a new mount would fall into the measured time.
  fi
  echo 'write through' >"/sys/block/${device#/dev/}/queue/write_cache"
  mount --mkdir -o "$mount_options" "$device" "$1"
}

# create_loop_disks loop|one-loop creates loop_directory/disks/{a,b}, on a device each or on one for both.
create_loop_disks() {
  require_value FILE_SYSTEM "${FILE_SYSTEM:-ext4}" 'ext4|xfs'
  ((EUID == 0)) || exit_with_error "STORAGE=$1 needs root"
  loop_directory=$(mktemp --directory --tmpdir="${TMPFS_DIRECTORY:-/dev/shm}" twindisk-bench.XXXXXX)
  if [[ $1 == loop ]]; then
    mount_loop_disk "$loop_directory/disks/a"
    mount_loop_disk "$loop_directory/disks/b"
  else
    mount_loop_disk "$loop_directory/disks"
    mkdir -- "$loop_directory"/disks/{a,b}
  fi
}

# limit_disk DEVICE IOPS needs the blkio controller of cgroup v1. 0 removes the limit.
limit_disk() {
  limited_devices[$1]=1
  echo "$(<"/sys/block/${1#/dev/}/dev") $2" | tee /sys/fs/cgroup/blkio/blkio.throttle.{read,write}_iops_device >/dev/null
}

# limit_disks IOPS applies to both disks, if DISK_IOPS is set.
limit_disks() {
  local device
  [[ -n ${DISK_IOPS:-} ]] || return 0
  for device in "${loop_devices[@]}"; do limit_disk "$device" "$1"; done
}

# release_disks ends each limit and each freeze, so that the nodes can stop.
release_disks() {
  local device
  for device in "${!limited_devices[@]}"; do limit_disk "$device" 0; done
  for device in "${loop_devices[@]}"; do
    fsfreeze --unfreeze "$(findmnt --noheadings --output TARGET --source "$device")" 2>/dev/null || true # Most are not frozen.
  done
  limited_devices=()
}

unmount_device() { ! findmnt --source "$1" || umount "$1" 2>/dev/null; }

remove_loop_disks() {
  local device
  for device in "${loop_devices[@]}"; do
    wait_until unmount_device "$device" # A killed process closes its files after its command line is gone.
    echo 'write back' >"/sys/block/${device#/dev/}/queue/write_cache" # The setting outlasts the attachment.
    losetup --detach "$device"
  done
  rm -rf -- "$loop_directory"
  loop_devices=() loop_directory=''
}
