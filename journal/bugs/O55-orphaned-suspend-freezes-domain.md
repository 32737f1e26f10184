# O55: a suspend hook outlives a killed daemon, and freezes a domain after `resume`

**Found by** a model that tested the hooks. It takes three faults: no quorum, a stuck libvirtd, and SIGKILL of a daemon whose successor serves within 2 s.
A domain whose disk was unplugged then stays stopped, and the pair is healthy. `kill -s CONT` resumes it.

**Cause.** The hook survives the daemon, and sends SIGSTOP after its query of 2 s, which is after the next daemon's `resume`.

**Fix.** Each run of `suspend` inherits a shared lock, which the daemon releases when the run ends. A daemon that finds it held runs `resume` at once, and again when the lock is free. It has no cost.
Since O59, a domain whose unplug the daemon has seen is not suspended at all.

**Test.** `TestResumptionIsRepeatedAfterTheSuspensionOfAnEarlierDaemon`.

**Rejected.** A parent-death signal misses the subshell that sends SIGSTOP. Killing the whole group would leave the VMs of a dead, isolated primary running.
