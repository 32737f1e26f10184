# O84: a later user of a shared volume keeps a VM off (partly open)

**Found by** a model that tested the fixes of the hooks. Two definitions have their own disks and one read-only volume. The first VM crashes, or must restart, or has never run. The second starts and powers off. The first then counts as off, and the pair is healthy.

**Cause.** One powered-off volume makes a definition off, and the node linked only processes that had the volume at the same time.

**Fix.** A VM that has crashed or must restart is listed by name (O82), and is never off. It has no cost.

**Open.** A definition that has never run in this term still counts as off once the other VM has powered off. Two rules were considered and not built.
Ignoring read-only disks would restart a powered-off VM whose guest never started its writable disk. Requiring that the name has run would start a powered-off VM whose definition was renamed, and needs a list of all names of the term.

**Test.** `TestLaterUserOfAVolumeDoesNotHideACrash`.

**Expected failure.** `O84-later-user-keeps-vm-off.py` shows the open part. Without the shared volume, the problem stays.
