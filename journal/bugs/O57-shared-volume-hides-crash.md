# O57: the power-off of a shared volume's owner hides a reader's crash

**Found by** a model that tested the hooks. Two VMs share a read-only NBD volume. The first powers off, the second is killed, and the pair is healthy.

**Cause.** One powered-off volume makes a definition `off`, although another of its volumes has crashed. The grouping by process does not help, since the shared volume names the other VM.
Also, a domain whose only disk is such a reader is falsely reported as having started no disk.

**Fix.** The daemon lists the processes that share a volume (O59), and the rule of O56 applies to each. A reader counts as having started its disk.

**Cost.** If one VM has crashed, another that is off and has only their shared volume is reported too.

**What remains.** A VM that owns no volume at all has no state of its own. When it does not run, it counts as off if the volume's owner is, and otherwise as down.

**Tests.** `TestSharedVolumeDoesNotHideACrash`, `TestProcessesFollowTheDisksOfOwnersAndReaders`.

**Rejected.** A list of crashed volumes would report every VM that shares one, and existing hooks would ignore it.
