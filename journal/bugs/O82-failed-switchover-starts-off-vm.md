# O82: a failed switchover started a VM that was powered off

**Found by** a model that tested the fixes of the hooks. A volume of a powered-off VM is plugged into a rescue VM, and unplugged. After a failed switchover, both VMs start. The fix of O56 caused it.

**Cause.** The node kept the state by volume and process, and the hooks applied it by definition. To restart a VM, the node removed from the list of powered-off volumes each one that its process had ever had, also the only volume of another definition.

**Fix.** The record of a volume has the VM's name, from its command line. The hooks get the names whose latest process must start again or has crashed in `TWINDISK_REQUIRED_VMS`, and the volumes that it has unplugged or shared stay in the list.

**What remains.** A process without a name (another hook's, one that /proc hides, or one from before the upgrade) has the old rule. A volume that the rescue VM still has at the switchover does not keep its own VM off (O90).

**Test.** `TestRestartOfARescueVMLeavesTheRescuedVMOff`.

**Rejected.** A list of the volumes that must run would start each definition that shares one.
