# A named image that is restored without its metadata

## Problem

A named device, such as an LVM volume, can be restored from a snapshot while the metadata on another disk stays current. The
checkpoint number then exposes nothing, and the start-up sample passes, since most blocks match. The node counted as in sync
until verify reached the stale blocks, up to a day later. If its peer died first, those writes were lost.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A marker in the image | Rejected: images are raw, and adopted ones have no spare byte |
| Inode, change time or disk sequence number | Rejected: a block device has none that a restore changes and a reboot keeps |
| Compare a named image in full after each restart | Rejected: hours without failover after each upgrade |
| **Check recently written blocks** | Any restore that loses data reverts the latest write that is not dirty, so a few such blocks suffice |

The blocks are sampled at each checkpoint, so a write costs nothing. Older samples are thinned rather than dropped, since a long degraded
period makes the newest ones dirty. Two mismatches are required, so that one damaged block cannot stop a sole node. Images in the data
directory are not checked: they are restored together with the metadata, and damage there should be reported with its own cause.

## A wrong guess

The first version took probes from any source. To look for false alarms, a build probed every image in `TestRandomFaults`, and panicked
at one mismatch. Seed 6108 of 4,000 did: the source had received a write and crashed before storing its intent bit, so it vouched for a block that
the target had rightly overwritten. Probes now come only from a source that has tracked every write. Seeds 5,001 to 13,000 then had no mismatch.
