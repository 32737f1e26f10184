# O51: large VMs that `vms stop` forced off counted as crashed

**Found by** a model that tested the hooks.

**Cause.** `qemu-vms` returns once a VM's command line is empty. The kernel then still frees its memory, so the command took it for running, and its stop request lapsed.

**Fix.** The request also becomes permanent for a process with the kernel's flag `PF_EXITING`. It has no cost.

**Test.** `TestStopIsPermanentWhileTheKernelFreesTheMemoryOfTheVM`.

**Wrong guess.** A failure of `TestVMsThatAnOperatorStopsWithoutADaemonAreNoProblem` on a busy machine was blamed on this bug. But the node had no problem, and the test had found a process under the ID
in a killed VM's PID file. That ID fits the VM's first start, and IDs wrapped around within seconds, so it had most likely been reused. The test now checks the process's command line (`TestReusedProcessIDIsNoVM`).
