# O54: a fenced VM survived a forced promotion while libvirtd restarted

**Found by** a model that tested the hooks. The old QEMU kept running without its disk.

**Cause.** As in O53: the new term had removed the VM from the record of owners before `on_demote` read it.

**Fix, cost and tests.** Those of O53.
