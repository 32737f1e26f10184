# O580: `vms migrate` said that a VM had stayed, although it had moved

**Found by** the independent check, with libvirt. **State:** fixed. No data was at risk.

**How it showed.** The destination's daemon was paused for 12 s during a migration. The source's node ended the hook after 8 s of silence, libvirt could not abort in the final pause, and the VM moved. The command printed "has not moved".

**Fix.** After a failure, the command reports where its closing check finds the VM. It still exits with 1, because it cannot tell a late migration from a restart after a takeover.
A migration that completes only after that check is still reported as not moved, and `vms list` is then right.
