# A restarting daemon is not a dead server

## Problem

The secondary took over 3 s after the primary's last message. A restart takes longer than that on a slow disk: with 40 volumes at 200 IOPS the start alone
made 1,232 reads, and answered after 6.8 s. Every VM then restarted on the other server. Four timers could fire: the takeover timeout after the
disconnect (the rest of the stop, and the start), the secondary's 10 s for a session to become ready, the primary's 3 s for the same, and the
takeover timeout again while the primary synced for an exclusion.

## Options

| Option | Verdict |
|---|---|
| Make the restart faster | Worth doing, but any budget fails on some disk or volume count |
| A longer timeout once the peer says "restarting", or refuses the connection | Not built. A daemon that hangs or is never started again would hold the VMs down for that longer time, and SIGKILL announces nothing |
| Open the control connection before the volumes | Not built. The hello needs the superblock, so the first reads stay uncovered, and every session handler would need a "not loaded" state |
| Count I/O in `/proc/self/io`, or use the disk's stall meters | Not built. Background scans of healthy volumes would hide one open that hangs, and the meters cover neither `open` nor unpublished volumes |
| **A notice after each step of the restart's own tasks** | Chosen |

## Design

`task.Progress` is inherited by the tasks that `Start`, `Stop`, the first sessions and the first exclusion fan out to. The end of an `Await` sets it. Sleeping and
waking in `WaitUntil` do not, so polling is no progress. Every 250 ms with progress, the node dials its peer and closes the connection after the TLS
handshake: the header is the whole message, so it needs no state from disk.

A notice moves only the secondary's timeouts, and grants no lease. The membership model has no clock and lets any timeout fire at any moment, so it needed no change.
Liveness needed two bounds: notices of three processes for each outage (against a crash loop), and four attempts to serve for each process (against a session that always fails).

I considered tolerating `disk_timeout` between steps, as a running node does. That would have made the takeover from a daemon that hangs at its start 2 s slower than before, so the gap stays `takeover_timeout`.

## The other ways in which a restart failed guests

- **NBD.** The vhost-user server kept unfinished requests for the next process, but the NBD server answered them with EIO once the volumes refused. It now closes its
  connections first. The earlier releases still have that fault when they stop, so the upgrade steps kill them if VMs use NBD.
- **`promote --force`** aborted the held writes in order to drain the volume. It now voids their attempts, as a change of link does.
- **A slow witness.** Each call had 1 s, and a swap was a read and a transaction. A fixed long timeout would have delayed an exclusion whose write went to a member that had just died.
  So the timeout stays 1 s until a request is slow, and is then 5 s, with the swap's read skipped. The lease of 9 s must cover two round trips, which bounds the witness's delay at 4.5 s.
  Longest stall of a sole node when the round trip jumps: 37 ms at 1.2 s, 45 ms at 2.5 s, and one stall of 1.1 s at 4 s, while the first request times out.

## Result

Commit af8ca7b restarted the primary's daemon 20 times for each row, by SIGTERM and SIGKILL in turn, on ext4 on loop devices. Forty simulated guests checked their data throughout, on the row's front end.
Before each restart, 40 further vhost-user clients wrote from every 64 KiB of their own 2 GiB of memory, with the disks' limit lifted. So each node had 80 volumes.

| Guests | Disk | From the signal until the node serves, s | Failovers, I/O errors, wrong data |
|---|---|---|---|
| vhost-user | Unlimited | 0.4 to 0.7 | 0 |
| NBD | Unlimited | 0.4 to 0.6 | 0 |
| vhost-user | 200 reads and 200 writes a second | 9.7 to 13.1 | 0 |
| NBD | The same | 9.7 to 12.9 | 0 |

The slow rows last three to four times the takeover timeout, so they depend on the notices. At 0.09 s for each GiB, the fast rows would take 7 s without [the bound on mapped pages](guest-memory.md).
That is a calculation: no run switched off one of these changes by itself.

## One failover, and its likely cause

`bench/restarts.sh` now runs these rows. On commit 10eff10 three passed, but **the fast vhost-user row had a failover,** on a VM whose host withheld up to 5 of its 8 CPUs. The script had not kept the logs.
About 990 further restarts on another machine, 630 of them in a tight loop of SIGKILL, showed no race. On the same VM, the time from the disconnect to the next start was 3.0 and 3.9 s after SIGTERM, but 0.14 s after SIGKILL.

A clean stop closed all exports in one step, so without a notice. That step made one `madvise` for each 8 MiB of every guest's memory, 30,000 in all, so it also grew with the memory's size.
The node now drops those pages first, while it still sends heartbeats (94acb29). The same interval on the same VM then took 1.1 s, in one restart.

Commit 94acb29 then passed all four rows of 20 restarts, run side by side on a busy 32-vCPU machine, with no failover, I/O error or wrong read:

| Command | From the signal until the node serves, s |
|---|---|
| `bench/restarts.sh vhost-user --rate 2000 --wait sleep`; the same with `nbd` | 0.5 to 0.8; 0.4 to 0.9 |
| Both with `DISK_IOPS=200 VERIFY_RATE=0` and `--rate 40` | 10 to 11 after SIGKILL, and 20 to 22 after SIGTERM |

The slow rows' clean stop took 13 s at most in the earlier table, with another script. The difference was not traced.

S03's script shows a stall of 2 s where process 1 reaps the killed daemon late, because it waits for that. Under a parent that reaps at once, the stall is 0.42 s.
