# S1072: a stale managed save with a detached disk blocks a VM's restart

**Found by** a model that wrote none of the code, when it tried to break the fix of [S710](S710-stale-managed-save-blocks-restart.md). **State:** open, without a test.

**How it shows.** As in S710, but a second disk has left the definition since the save. After a failover, the VM never restarts on the node with the save.

**Cause.** `restore_managed_save` removes a save only after the node has called it stale, and QEMU fails at the missing disk before it loads the state.

**Proposed fix.** Refuse a save with a volume that the definition lacks, and name `virsh managedsave-remove`.
