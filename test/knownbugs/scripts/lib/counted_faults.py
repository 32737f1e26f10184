"""Extends fault_directory with stat faults, and with a fault at the Nth matching operation."""
import errno
import struct

import fault_directory

from pair_harness import log_event, make_block, wait_until

STAT, OPEN, UNLINK = 64, 128, 256
COUNTER_OFFSET, COUNTER_FORMAT = 2048, "6q64s256s"
fault_directory.SOURCE = (
    fault_directory.SOURCE.replace(
        "static int apply_rules(int operation, const char *path, off_t offset, off_t size) {",
        r"""
#include <signal.h>
struct counter { int64_t operations, skip_count, fault_count, error, kill_pid, seen_count; char pattern[64], hit_path[256]; };
static int apply_rules(int operation, const char *path, off_t offset, off_t size) {
  struct counter *c = (struct counter *)((char *)rules + 2048);
  if ((c->operations & operation) && strstr(path ? path : "", c->pattern)) {
    int64_t index = __sync_fetch_and_add(&c->seen_count, 1) - c->skip_count;
    if (index == 0) snprintf(c->hit_path, 256, "%d:%s", operation, path ? path : "");
    if (index >= 0 && index < c->fault_count) { if (c->kill_pid) kill(c->kill_pid, SIGKILL); return -c->error; }
  }""",
    )
    .replace(
        "struct fuse_file_info *fi) { return RESULT(fi ? fstat",
        "struct fuse_file_info *fi) { if (path && path[1]) CHECK(64, 0, 0); return RESULT(fi ? fstat",
    )
    .replace("if (fi->flags & O_CREAT) CHECK(DIRECTORY, 0, 0);", "CHECK(fi->flags & O_CREAT ? DIRECTORY : 128, 0, 0);")
    .replace("remove_file(const char *path) { CHECK(DIRECTORY, 0, 0);", "remove_file(const char *path) { CHECK(DIRECTORY | 256, 0, 0);")
)


def arm_fault(disk, operations, pattern="", skip_count=0, fault_count=1, error=errno.EIO, kill_pid=0):
    """Fail fault_count matching operations after skip_count of them. With kill_pid, also kill that process."""
    disarm_fault(disk)
    content = struct.pack(COUNTER_FORMAT, operations, skip_count, fault_count, error, kill_pid, 0, pattern.encode(), b"")
    disk.rules[COUNTER_OFFSET + 8 : COUNTER_OFFSET + len(content)] = content[8:]
    disk.rules[COUNTER_OFFSET : COUNTER_OFFSET + 8] = content[:8]


def disarm_fault(disk):
    """Return the number of matching operations, and the first failed one or ''."""
    disk.rules[COUNTER_OFFSET : COUNTER_OFFSET + 8] = bytes(8)
    fields = struct.unpack_from(COUNTER_FORMAT, disk.rules, COUNTER_OFFSET)
    return fields[5], fields[7].rstrip(b"\0").decode()


def run_until_success(node, *arguments):
    wait_until(lambda: node.run_command(*arguments, check=False).returncode == 0, 60, f"{arguments} succeeds")
    log_event(f"{node.name}: {' '.join(arguments)}")


def rejoin_node(node):
    wait_until(lambda: any("rejoin" in problem for problem in node.get_status().get("problems") or []), 30, f"{node.name} asks for rejoin")
    run_until_success(node, "rejoin", "--discard-local-writes", "--yes")


def write_image(path, version, block_count):
    with open(path, "wb") as image:
        image.writelines(make_block(version, index) for index in range(block_count))


def run_logged(node, *arguments):
    result = node.run_command(*arguments, check=False)
    log_event(f"{node.name}: {' '.join(arguments)}: exit status {result.returncode}: {(result.stdout + result.stderr).strip()}")
    return result
