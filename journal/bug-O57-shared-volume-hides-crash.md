# O57: the power-off of a shared volume's owner hides a reader's crash (open)

**Found by** a model that tested the hooks. Two VMs share a read-only NBD volume. The first powers off, the second is killed, and the pair is healthy.

**Cause.** One powered-off volume makes a definition `off`, although another of its volumes has crashed. The grouping by process does not help, since the shared volume names the other VM.
Also, a domain whose only disk is such a reader is falsely reported as having started no disk.

**Not fixed,** for lack of time.
