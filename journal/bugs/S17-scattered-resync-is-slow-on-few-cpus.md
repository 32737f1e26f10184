# S17: a resync of scattered blocks is slow on a node without idle CPUs

**Found by** a model that wrote none of the code, on an earlier release. **State:** open on busy hosts. [The resync's pace](../design/resync.md#scattered-blocks-outpace-the-guests) has the earlier fixes.

**How it shows.** The secondary is away for 8 s while guests write 20,000 uniform 4 KiB blocks a second to 40 sparse volumes on tmpfs. On c5790de6 and three busy vCPUs, the resync took 79 s at 6.5 MB/s.
The finder's script allows 24 s, and demands 20 MB/s. 0.4.0 [missed that too](../design/earlier-bugs-on-format-5.md#a-regression-in-speed) on a busy host.

**Cause.** Not established. Each copied block costs more than the write that made it dirty. The script's time also [includes the check of the images](S83-slow-resync-under-load.md), so the resync alone is shorter.

**No test,** since the result depends on the machine's speed.
