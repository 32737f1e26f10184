# O47: an interrupted `vms stop` hid later crashes

**Found by** a model that tested the hooks.

**Cause.** The daemon recorded the expected stop for the life of the VM, and nothing withdrew it.

**Fix.** The command writes a request beside each attachment record. It holds while the command's process lives, and the command makes it permanent only for a VM that has exited. This also fixes O49.

**Cost.** If the command gets SIGKILL, the VMs that it had forced off count as crashed.

**Test.** `TestCrashAfterAnUnfinishedStopIsAProblem`.

**Rejected.** A second call to the daemon would miss a killed command, and a daemon that is down.
