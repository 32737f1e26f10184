# O55: a suspend hook outlives a killed daemon, and freezes a domain after `resume` (open)

**Found by** a model that tested the hooks. It takes three faults: no quorum, a stuck libvirtd, and SIGKILL of a daemon whose successor serves within 2 s.
A domain whose disk was unplugged then stays stopped, and the pair is healthy. `kill -s CONT` resumes it.

**Cause.** The hook survives the daemon, and sends SIGSTOP after its query of 2 s, which is after the next daemon's `resume`.

**Not fixed,** for lack of time. A parent-death signal would not suffice, because a subshell sends SIGSTOP.
