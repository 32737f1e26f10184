# O961: `switchover` could succeed without migrating the VMs

**Found by** the model that fixed S960, by reading. It was shown only with a fake node.

**How it showed.** The command exited with 0, and the VMs still ran on the former primary.

**Cause.** If its first status showed no witness or no in-sync pair, the command skipped the migrations and left the refusal to the node. That accepted the call if the pair had recovered meanwhile.

**Fix.** The command waits for the witness as the node does, and otherwise refuses by itself.

**Tests.** `TestSwitchoverMigratesVMsAfterOneFailedWitnessCall`, `TestSwitchoverThatSkipsTheMigrationsDoesNotReachTheNode`.
