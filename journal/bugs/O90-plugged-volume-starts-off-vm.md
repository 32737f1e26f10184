# O90: a failed switchover starts a powered-off VM whose volume another VM has

**Found by** a model that tested the fixes of the hooks. The volume of a powered-off VM is plugged into a rescue VM, and a switchover fails. Both VMs start, and the first writes to the volume that was under repair. This is what the fix of O82 left.

**Cause.** The volume's record names only its latest VM, so the attachment of the rescue VM erases the other's state. The switchover then clears `StaysOff` on every volume of the rescue VM. Only the required VMs are passed to the hooks by name, and not the powered-off ones.

**Fix.** When a VM takes a volume from one that has another name and has exited, the record keeps that VM's name, and whether it has crashed. It counts like a latest VM until a later process has its name, or the term ends.
The hooks get the names of all VMs that must stay off in `TWINDISK_POWERED_OFF_VMS`. So the rescued VM is also no problem during the rescue, unless it had crashed.

**Left.** A record keeps four such VMs. A VM without a name, or one that still runs when its volume is taken, has only the state of its volumes.

**Tests.** `TestVMStaysOffWhileARescueVMHasItsVolume`, `TestRescueVMNeitherHidesNorRestartsACrashedVM`.
