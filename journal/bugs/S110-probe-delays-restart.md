# S110: The probe at a clean stop held the guests for seconds

**Found by** a model that tested the fix of [L66](L66-rollback-under-running-daemon.md), which had caused it.

**Symptom.** With 40 volumes on a disk of 200 IOPS, a restart of the primary stopped all guests for 7 to 14 s instead of 0.5 s.

**Cause.** The probe read up to 88 blocks of each volume after the guests' requests were held.

**Fix.** A serving node probes before it holds any request, and any node for at most 1 s. It takes the volumes in turn, and each volume's most useful blocks first.

**Failed attempts.** A primary that probed before it counted as stopping excluded a peer that was stopped at the same time. The secondary first probed before it disconnected too. Its primary then began a check that the stop interrupted.

**Cost.** A stop takes up to 1 s longer than without a probe. On a slow disk, the probe reads only a few blocks of each volume.

**Later changes.** Since [S128](S128-stop-beside-slow-sector.md), that probe follows the start.

**Test.** `TestProbeDelaysNeitherStopNorGuestAfterRestart`.
