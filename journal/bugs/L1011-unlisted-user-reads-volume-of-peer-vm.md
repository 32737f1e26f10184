# L1011: an unlisted user could read the volume of a VM on the other node

**Found by** the model that fixed [L712](L712-import-suffix-skips-user-check.md), in the search for the same mistake. **State:** fixed. 0.5.0 has it.

**How it showed.** A VM that no hook lists ran on the secondary. A QEMU of another unlisted user opened its volume on the primary, read-only.

**Cause.** Such a user may open a volume that is "neither listed nor in use", and the check knew only this node's VMs. The token was refused, but an NBD client then becomes a reader.

**Fix.** A client that is admitted only because the volume seems free must get the token, or is refused. The primary decides that for both nodes. It may open no snapshot.

**Test.** `TestUnlistedUserCannotReadTheVolumeOfAVMOnTheOtherNode` fails without the fix.

**Left as it is.** A QEMU with `-incoming` can still read the first 4 KiB of such a volume, which QEMU probes before a migration has proved anything.
