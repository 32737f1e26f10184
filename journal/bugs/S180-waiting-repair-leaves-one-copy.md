# S180: a restored node stayed without 145 MiB, and a failover failed their reads

**Found by** a model that tested the fixes of rollbacks. **State:** fixed by undoing its cause, which was never released.

**How it showed.** A node's data directory was restored file by file, without a reboot, and 400 MiB differed. The pair became `in-sync` with 145 MiB unrepaired. After a failover, reads of those flushed blocks failed.

**Cause.** A fix of [L57](L57-unrelated-file-beside-copied-metadata.md) made the repair of every such image wait for room in the quarantine.

**Fix.** That commit, 94c3f6bb, is reverted with its test. A plain restore is more common than another file at an image's path, and that fix had not kept the file's data from guests' writes either.

**Test.** The finder's script exits with 0. L57's expected failure shows the repair that goes on.
