"""A FUSE pass-through file system with injectable faults, and loop-device helpers. Requires root, gcc and libfuse3-dev."""
import errno
import mmap
import os
import socket
import struct
import subprocess
import sys

from pair_harness import Pair, cleanup_actions, log_event, poll_until, wait_until

if os.environ.get("HAS_MOUNT_NAMESPACE") != "1":
    os.execvpe(
        "unshare", ["unshare", "--mount", "--propagation", "private", sys.executable, *sys.argv], {**os.environ, "HAS_MOUNT_NAMESPACE": "1"}
    )

SOURCE = r"""
#define _GNU_SOURCE
#define FUSE_USE_VERSION 31
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <unistd.h>
enum { READ = 1, WRITE = 2, SYNC = 4, ALLOCATE = 8, DIRECTORY = 16, SEEK = 32, RULE_COUNT = 16 };
// A rule with delay_ms < 0 blocks for as long as it is active. A remaining_count < 0 is unlimited.
struct rule { int64_t operations, start, end, error, delay_ms, remaining_count, heals_on_write, hit_count, percent; char pattern[56]; };
static volatile struct rule *rules;
static int root_fd, has_volatile_cache;
struct undo { struct undo *next; off_t offset; size_t size; char data[]; };
struct handle { int fd; struct undo *undo_log; pthread_mutex_t mutex; };
#define HANDLE ((struct handle *)fi->fh)
#define RELATIVE(path) (path[1] ? path + 1 : ".")
#define RESULT(call) ((call) < 0 ? -errno : 0)
static int apply_rules(int operation, const char *path, off_t offset, off_t size) {
  for (volatile struct rule *r = rules; r < rules + RULE_COUNT; r++) {
    if (!r->operations || !strstr(path ? path : "", (char *)r->pattern)) continue;
    if (r->heals_on_write && (operation & (WRITE | ALLOCATE)) && offset <= r->start && offset + size >= r->end) { r->operations = 0; continue; }
    if (!(r->operations & operation) || !r->remaining_count || (size && (offset >= r->end || offset + size <= r->start)) || rand() % 100 >= r->percent) continue;
    if (r->remaining_count > 0) r->remaining_count--;
    r->hit_count++;
    int error = r->error;
    if (r->delay_ms > 0) usleep(r->delay_ms * 1000);
    while (r->delay_ms < 0 && r->operations) usleep(5000);
    if (error) return -error;
  }
  return 0;
}
#define CHECK(operation, offset, size) { int result = apply_rules(operation, path, offset, size); if (result) return result; }
static void clear_undo_log(struct handle *h, int is_rolled_back) {
  pthread_mutex_lock(&h->mutex);
  while (h->undo_log) { struct undo *u = h->undo_log; h->undo_log = u->next; if (is_rolled_back) pwrite(h->fd, u->data, u->size, u->offset); free(u); }
  pthread_mutex_unlock(&h->mutex);
}
static int get_attributes(const char *path, struct stat *st, struct fuse_file_info *fi) { return RESULT(fi ? fstat(HANDLE->fd, st) : fstatat(root_fd, RELATIVE(path), st, AT_SYMLINK_NOFOLLOW)); }
static int create_file(const char *path, mode_t mode, struct fuse_file_info *fi) {
  if (fi->flags & O_CREAT) CHECK(DIRECTORY, 0, 0);
  int fd = openat(root_fd, RELATIVE(path), fi->flags & ~O_DIRECT, mode);
  if (fd < 0) return -errno;
  struct handle *h = calloc(1, sizeof *h); h->fd = fd; fi->fh = (uint64_t)h; fi->direct_io = 1; return 0;
}
static int open_file(const char *path, struct fuse_file_info *fi) { return create_file(path, 0, fi); }
static int release_file(const char *path, struct fuse_file_info *fi) { clear_undo_log(HANDLE, 0); close(HANDLE->fd); free(HANDLE); return 0; }
static int read_file(const char *path, char *data, size_t size, off_t offset, struct fuse_file_info *fi) {
  CHECK(READ, offset, size); ssize_t count = pread(HANDLE->fd, data, size, offset); return count < 0 ? -errno : count;
}
static int write_file(const char *path, const char *data, size_t size, off_t offset, struct fuse_file_info *fi) {
  CHECK(WRITE, offset, size);
  int is_durable = fi->flags & O_DSYNC;
  if (is_durable) CHECK(SYNC, 0, 0);
  pthread_mutex_lock(&HANDLE->mutex);
  if (has_volatile_cache && path && strstr(path, ".img")) {
    struct undo *u = calloc(1, sizeof *u + size); u->offset = offset; u->size = size; pread(HANDLE->fd, u->data, size, offset); u->next = HANDLE->undo_log; HANDLE->undo_log = u;
  }
  ssize_t count = pwrite(HANDLE->fd, data, size, offset); int error = errno;
  while (is_durable && HANDLE->undo_log) { struct undo *u = HANDLE->undo_log; HANDLE->undo_log = u->next; free(u); }
  pthread_mutex_unlock(&HANDLE->mutex);
  return count < 0 ? -error : count;
}
static int sync_file(const char *path, int data_only, struct fuse_file_info *fi) { int result = apply_rules(SYNC, path, 0, 0); clear_undo_log(HANDLE, result); return result; }
static int sync_directory(const char *path, int data_only, struct fuse_file_info *fi) { return apply_rules(SYNC, path, 0, 0); }
static int allocate_range(const char *path, int mode, off_t offset, off_t size, struct fuse_file_info *fi) {
  CHECK(ALLOCATE, offset, size);
  pthread_mutex_lock(&HANDLE->mutex);
  if (has_volatile_cache && path && strstr(path, ".img") && size <= 1 << 20 && (mode & FALLOC_FL_PUNCH_HOLE)) {
    struct undo *u = calloc(1, sizeof *u + size); u->offset = offset; u->size = size; pread(HANDLE->fd, u->data, size, offset); u->next = HANDLE->undo_log; HANDLE->undo_log = u;
  }
  int result = RESULT(fallocate(HANDLE->fd, mode, offset, size));
  pthread_mutex_unlock(&HANDLE->mutex);
  return result;
}
static off_t seek_file(const char *path, off_t offset, int whence, struct fuse_file_info *fi) { CHECK(SEEK, offset, 1); off_t result = lseek(HANDLE->fd, offset, whence); return result < 0 ? -errno : result; }
static int truncate_file(const char *path, off_t size, struct fuse_file_info *fi) {
  CHECK(ALLOCATE, 0, 0);
  if (fi) return RESULT(ftruncate(HANDLE->fd, size));
  int fd = openat(root_fd, RELATIVE(path), O_WRONLY), result = RESULT(ftruncate(fd, size)); close(fd); return result;
}
static int make_directory(const char *path, mode_t mode) { CHECK(DIRECTORY, 0, 0); return RESULT(mkdirat(root_fd, RELATIVE(path), mode)); }
static int remove_file(const char *path) { CHECK(DIRECTORY, 0, 0); return RESULT(unlinkat(root_fd, RELATIVE(path), 0)); }
static int remove_directory(const char *path) { return RESULT(unlinkat(root_fd, RELATIVE(path), AT_REMOVEDIR)); }
static int rename_file(const char *path, const char *target, unsigned flags) { CHECK(DIRECTORY, 0, 0); return RESULT(renameat2(root_fd, RELATIVE(path), root_fd, RELATIVE(target), flags)); }
static int get_space(const char *path, struct statvfs *st) { return RESULT(fstatvfs(root_fd, st)); }
static int list_directory(const char *path, void *buffer, fuse_fill_dir_t fill, off_t offset, struct fuse_file_info *fi, enum fuse_readdir_flags flags) {
  DIR *directory = fdopendir(openat(root_fd, RELATIVE(path), O_DIRECTORY));
  if (!directory) return -errno;
  for (struct dirent *entry; (entry = readdir(directory));) { struct stat st = {.st_ino = entry->d_ino, .st_mode = entry->d_type << 12}; fill(buffer, entry->d_name, &st, 0, 0); }
  closedir(directory); return 0;
}
static void *initialize_mount(struct fuse_conn_info *connection, struct fuse_config *config) { config->attr_timeout = config->entry_timeout = 0; config->use_ino = config->hard_remove = 1; return 0; }
int main(int argc, char **argv) {
  root_fd = open(argv[1], O_DIRECTORY); has_volatile_cache = atoi(argv[4]);
  rules = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[2], O_RDWR), 0);
  struct fuse_operations operations = {.getattr = get_attributes, .create = create_file, .open = open_file, .release = release_file, .read = read_file, .write = write_file,
    .fsync = sync_file, .fsyncdir = sync_directory, .fallocate = allocate_range, .lseek = seek_file, .truncate = truncate_file, .mkdir = make_directory, .unlink = remove_file,
    .rmdir = remove_directory, .rename = rename_file, .statfs = get_space, .readdir = list_directory, .init = initialize_mount};
  char *arguments[] = {argv[0], "-f", "-o", "max_threads=200,max_idle_threads=200", argv[3], 0};
  return fuse_main(5, arguments, &operations, 0);
}
"""
READ, WRITE, SYNC, ALLOCATE, DIRECTORY, SEEK = 1, 2, 4, 8, 16, 32
RULE_FORMAT, RULE_COUNT = "9q56s", 16
RULE_SIZE = struct.calcsize(RULE_FORMAT)


class FaultDirectory:
    """Serves backing_path at path. With has_volatile_cache, a failed sync undoes the unsynced writes of an image."""

    def __init__(self, directory, name, has_volatile_cache=False):
        program, control_path = f"{directory}/fault_directory", f"{directory}/{name}.control"
        self.name, self.backing_path, self.path = name, f"{directory}/{name}.backing", f"{directory}/{name}.mount"
        if not os.path.exists(program):
            subprocess.run(
                ["gcc", "-O2", "-w", "-I/usr/include/fuse3", "-xc", "-", "-o", program, "-lfuse3"], input=SOURCE.encode(), check=True
            )
        for path in (self.backing_path, self.path):
            os.mkdir(path)
        with open(control_path, "w+b") as file:
            file.truncate(4096)
            self.rules = mmap.mmap(file.fileno(), 4096)
        process = subprocess.Popen([program, self.backing_path, control_path, self.path, str(int(has_volatile_cache))])
        # Index 1 runs after every daemon has been killed, and before the directory is removed.
        cleanup_actions.insert(1, lambda: (subprocess.run(["umount", "-l", self.path]), process.kill(), process.wait()))
        cleanup_actions.append(self.clear_rules)
        wait_until(lambda: os.path.ismount(self.path), 10, f"FUSE mount {self.path}")

    def set_rule(
        self, index, operations, pattern="", start=0, end=1 << 62, error=errno.EIO, delay_ms=0, count=-1, heals_on_write=False, percent=100
    ):
        rule = struct.pack(RULE_FORMAT, operations, start, end, error, delay_ms, count, heals_on_write, 0, percent, pattern.encode())
        self.rules[index * RULE_SIZE + 8 : (index + 1) * RULE_SIZE] = rule[8:]
        self.rules[index * RULE_SIZE : index * RULE_SIZE + 8] = rule[:8]
        log_event(
            f"disk {self.name}: operations={operations} pattern={pattern!r} start={start} end={end} error={error} delay_ms={delay_ms} count={count} percent={percent}"
        )

    def clear_rules(self):
        for index in range(RULE_COUNT):
            self.rules[index * RULE_SIZE : index * RULE_SIZE + 8] = bytes(8)

    def get_hit_count(self, index=0):
        return struct.unpack_from(RULE_FORMAT, self.rules, index * RULE_SIZE)[7]


def move_data_directory(node, path):
    """Move the data directory of a stopped node to path."""
    subprocess.run(["cp", "-r", f"{node.directory}/metadata", f"{node.directory}/volumes", path], check=True)
    node.erase_store()
    node.data_directory = path
    node.set_setting("data_directory", path)


def start_pair(pair):
    for node in pair.nodes:
        with socket.create_server((node.get_setting("listen_address").split(":")[0], 0)) as listener:
            node.metrics_address = "%s:%d" % listener.getsockname()
        node.set_setting("metrics_address", node.metrics_address)
    pair.witness.start_process()
    pair.start_nodes()
    wait_healthy(pair)
    return pair


def create_fault_pair(settings=None, has_volatile_cache=False, has_proxies=False):
    """Return a running pair, each of whose nodes has its data directory on the FaultDirectory node.disk."""
    pair = Pair(settings=settings, is_started=False, has_proxies=has_proxies)
    for node in pair.nodes:
        node.disk = FaultDirectory(pair.directory, node.name, has_volatile_cache)
        move_data_directory(node, node.disk.path)
    return start_pair(pair)


def attach_loop_device(path, size, *flags):
    with open(path, "ab") as file:
        file.truncate(size)
    device = subprocess.run(["losetup", "--find", "--show", *flags, path], check=True, capture_output=True, text=True).stdout.strip()
    cleanup_actions.insert(1, lambda: subprocess.run(["losetup", "--detach", device]))
    return device


def mount_file_system(directory, name, kind, size, *mkfs_flags):
    """Return the mount point of a new tmpfs, or of a new ext4 or XFS file system on a loop device."""
    mount_point = f"{directory}/{name}.{kind}"
    os.mkdir(mount_point)
    if kind == "tmpfs":
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", mount_point], check=True)
    else:
        device = attach_loop_device(f"{mount_point}.backing", size)
        subprocess.run([f"mkfs.{kind}", "-q", *(["-m", "0", "-b", "4096"] if kind == "ext4" else []), *mkfs_flags, device], check=True)
        subprocess.run(["mount", device, mount_point], check=True)
    cleanup_actions.insert(1, lambda: subprocess.run(["umount", "-l", mount_point]))
    return mount_point


def create_file_system_pair(kind, sizes, settings=None):
    """Return a running pair, each of whose nodes has its data directory on a file system of its own."""
    pair = Pair(settings=settings, is_started=False)
    for node, size in zip(pair.nodes, sizes):
        move_data_directory(node, mount_file_system(pair.directory, node.name, kind, size))
    return start_pair(pair)


def is_healthy(pair):
    return all(node.run_command("status", "--check", check=False).returncode == 0 for node in pair.nodes) and pair.find_primary()


def wait_healthy(pair, timeout=60):
    if not (primary := poll_until(lambda: is_healthy(pair), timeout)):
        raise TimeoutError(f"`status --check` fails after {timeout} s: {[describe_status(node) for node in pair.nodes]}")
    return primary


def describe_status(node):
    status = node.get_status()
    return f"{node.name}: " + " ".join(
        f"{key}={status.get(key)}" for key in ("role", "state", "term", "replica", "serving", "can_fail_over", "dirty_bytes", "problems")
    )
