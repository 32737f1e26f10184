# Tests that changed with access control

| Test | Change | Reason |
|---|---|---|
| `TestAnotherUserMayUseEitherNameOverNBD` | Replaced by `TestUserReachesOnlyTheVolumesOfItsVM` | It demanded the leak. The new test opens the same four names and lists, as the user of that volume's VM, and requires a refusal for any other |
| `K21-nbd-group-reaches-every-volume.py` | Ported to the same test | The bug is fixed |
| `TestHooksMaySignalQEMU` | Replaced by `TestOnlyTheHookServiceIsPrivileged` | The hooks run as root in their own unit, and the node has no capability |
| `TestHooksMayRunPrivilegedHelpers` | Checks `twindisk-hooks.service` | The VMs now start there |
| `TestVMsStopBeforeLibvirtAndTheNode` | Has two more orders | The hook service must outlast the VMs' shutdown |
| `FuzzRequest` | Requires the exact used length, not an upper bound | [S201](../bugs/S201-writeback-byte-disconnects-disk.md) |
| The wrapper of `TestUnplugDuringNodeReplacementLeavesNoNode` and its neighbors | Counts only `blockdev` commands | The hook now asks for a thread ID first. The same six commands are interrupted |
| `O87-upgrade-forgets-idle-reader.py` | Upgrades the witness too | A node now needs a witness of its own release. The same violation shows |
