# O83: a powered-off VM was reported as down after another VM's crash

**Found by** a model that tested the fixes of the hooks. As in O82, but the rescue VM is killed and started again. The powered-off VM stays a problem. The last fix of O04 caused it.

**Cause.** The exit status of a process counted on each volume of which it was the latest VM, also an unplugged one.

**Fix.** The record says whether the process has closed the volume while it ran. Such a volume stays powered off, and the crash is reported by name (O82), until a later process has that name. It has no cost.

**What remains.** A volume that the rescue VM still has at its crash counts as crashed, so its own VM is reported. A process without a name has the old rule.

**Test.** `TestCrashOfARescueVMLeavesTheRescuedVMOff`.
