# O46: an unplugged disk made a crash count as a power-off

**Found by** a model that tested the hooks.

**Cause.** Each volume was judged alone, and one powered-off volume makes a VM `off`.

**Fix.** The attachment record names the latest VM's process. No volume of a process that has crashed on any volume counts as powered off.

**What remains.** A volume that an earlier process of the VM has left in order still counts as powered off, if the definition lists it and the crashed process never had it.

**Test.** `TestUnpluggedDiskDoesNotHideACrash`.
