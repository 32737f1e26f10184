# The vhost-user-blk back end

The facts about QEMU below come from Debian's 7.2 source and from runs of `test/qemuvm`. Options marked "not built" were
rejected by reasoning, so they have no numbers.

## A stamp in the in-flight region does not keep a stale VM out

The first design stamped the tenure in the in-flight region. But `vhost_user_blk_reset` frees that region, and QEMU then asks
for a new one. A stale guest whose disk hangs is likely to reset it, by watchdog or reboot, and would get a current stamp.

| Option | Verdict |
|---|---|
| Remember the process IDs that showed an old stamp | Not built. The guest can reset while disconnected, and then never shows its stamp |
| Give a region only to a front end that has read the configuration on this connection | QEMU reads it when the device is created, and not when it reconnects, so this identifies a new VM. Alone it also locks out a healthy VM that reboots during a daemon upgrade |
| That, plus a file with the tenure and the process ID of the attached VM | Chosen. A stale process has held its ID since before the tenure, so ID reuse cannot admit it, and no start time is needed |

QEMU also reads the configuration when the back end announces a change, so an announcement goes only to a front end that
has already passed the check. `TestStaleVMIsRefusedAfterReset` and `TestResetDuringDaemonRestart` cover both directions
with real QEMU.

A stale QEMU whose device is stopped reconnects and then sends nothing more, which would occupy the only slot. So a
connection without evidence is replaced by a new one once it is a second old.

## The reconnect test, and a wrong guess

The test holds one write, lets 20 reads overtake it, and restarts the server. With `INFLIGHT_SHMFD` removed, QEMU resumes
at the used index, which drops the write and repeats a finished read. The expected symptom was the guest's
`id N is not a head!`, as with `qemu-storage-daemon`, and the first version waited for that line until its two-minute timeout.
Instead the server closed each new connection, probably because the guest had freed the read's indirect table. The test
now asserts the cause, that the write is submitted again, and the build without tracking fails it within 10 s.

## Control messages on a goroutine, requests on the loop

Parsing messages on the loop needs a resumable state machine for `GET_VRING_BASE`, and puts `mmap`, `munmap` and `close` of
a front end's file descriptors on a thread that other volumes share (not built). One goroutine per connection does those,
and reaches the device by posting to the loop. A message flood then costs one short callback at a time.

After a disconnection no result is written to guest memory, because the guest may already have reset and reused it. The
requests stay in the region, and the next connection waits for them before it resubmits.

## System calls per request

- The kick eventfd is watched edge-triggered and never read. Its 64-bit counter does not fill in practice.
- Completions are published once per turn, with at most one eventfd write per queue, and none unless `used_event` asks.
- While a request waits for admission, `avail_event` is not advanced, so the guest stops kicking.

So the back end makes at most one system call per request, apart from the loop's own wait, and allocates nothing
(`TestDataPathDoesNotAllocate`).

## A write to an eventfd can always block

`O_NONBLOCK` belongs to the open file description, which the front end shares. It can clear the flag and fill the counter.

| Option | Verdict |
|---|---|
| `poll` before each write | Not built: one more system call per completion, and still a race |
| Signal from another goroutine | Not built: a thread wake-up per completion, the main latency cost |
| Signal through a no-op AIO request with `IOCB_FLAG_RESFD` | Not built: it cannot block, but needs an AIO context and reaping |
| A watchdog that reads a full counter, and closes the connection | Chosen: two atomic stores per signal and one timer tick per second. A compromised QEMU can stall its own volume's loop until the next tick, and longer if it wins the race to refill the counter |

## Memory changes

QEMU changes a region with `REM_MEM_REG` followed by `ADD_MEM_REG`, while other virtual CPUs run. In between, a valid
ring or buffer can be unmapped. Failing the device there would punish a correct guest, so an unmapped ring waits for the
next change, and an unmapped buffer is retried for 2 s after a removal. A removal first waits for started requests, which
lets requests hold plain slices of guest memory and translate each address once.

## Resize

QEMU ignores a configuration change while the device is stopped, and keeps its copy of the capacity across connections. A
resize during a daemon restart would be lost. So each start of queue 0 announces the capacity, unless the front end has read
the current one on this connection. `TestDiscardAndResize` grows the disk while QEMU is disconnected.

## The dirty log

A request that is in flight when logging starts must be logged too, so keeping guest addresses only while logging does not work, and keeping them
always costs a store per segment. Instead a completed request finds its guest addresses from its host addresses, by a scan of the regions.
While logging is off, the data path has only untaken branches.

When QEMU starts a device during a migration, as after a reconnection, it sends `SET_LOG_BASE` after it has started the queues. So no request is fetched
while `VHOST_F_LOG_ALL` is set without a log, and a new log takes over the marks of the previous one.

A guest that merely does I/O during a migration is a weak test, because its CPUs dirty most read buffers shortly before the read. The test therefore holds
eight reads until QEMU has sent all memory and stops the queue. Without the log, the restored guest then computes a wrong digest.
