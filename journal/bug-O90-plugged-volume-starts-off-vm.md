# O90: a failed switchover starts a powered-off VM whose volume another VM has

**Open. Found by** a model that tested the fixes of the hooks. The volume of a powered-off VM is plugged into a rescue VM, and a switchover fails. Both VMs start, and the first writes to the volume that was under repair. This is what the fix of O82 left. Unplugging the volume before the switchover avoids it.

**Cause.** The volume's record names only its latest VM, so the attachment of the rescue VM erases the other's state. The switchover then clears `StaysOff` on every volume of the rescue VM. Only the required VMs are passed to the hooks by name, and not the powered-off ones.

**No fix was tried.** One needs a state for each VM name, apart from the volumes' records, and a further variable for the hooks.

**Test.** The expected failure `O90-plugged-volume-starts-off-vm.py`.
