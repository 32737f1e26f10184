# Overwrites on XFS

## Problem

A write is submitted with `RWF_NOWAIT`, and goes to a thread if the kernel refuses. At 500 writes/s per volume, 78% of overwrites on XFS
were refused, and so was every write to a log file. With the mount option `lazytime` none was (Linux 7.3), so the cause is the timestamp
update, which is due once per clock tick. ext4 and a loop device refuse none.

## Options

| Option | Result |
|---|---|
| Require `lazytime` | It depends on the operator, and was tried on one recent kernel only. |
| Open by handle, which suppresses timestamps | It needs `CAP_SYS_ADMIN`, and the daemon is unprivileged. |
| Call `futimens` and retry | It takes the inode's lock exclusively, so it waits for any write on a thread. |
| Never pass `RWF_NOWAIT` on XFS | Allocation and hole punching would block the event loop. |
| Drop `RWF_NOWAIT` where `FS_IOC_FIEMAP` shows written, unshared extents | Chosen. It costs one system call per write. |

The lookup is skipped while a thread changes the same file. An overwrite can now wait for room in the file system's journal, which it also can on ext4.

## Measurements

`peak-4k` at 10,000 writes/s on XFS, on a loop device in memory. Medians and ranges of three alternated runs of 4 s, in µs.
XFS on a real disk was not measured.

| | Write p50 | Write p99 | Write + flush p99 | Cores |
|---|---|---|---|---|
| Before (e303c52) | 552 (524 to 558) | 2,781 (2,094 to 2,961) | 6,185 (4,968 to 7,295) | 4.4 |
| After | 302 (240 to 311) | 1,831 (1,538 to 1,848) | 3,590 (3,070 to 3,715) | 3.8 |

A block device whose driver lacks `RWF_NOWAIT` still uses threads, because such a driver may block in `io_submit`.
