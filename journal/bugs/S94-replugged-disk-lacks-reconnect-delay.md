# S94: an NBD disk that was detached and attached again at once got no reconnect-delay

**Found by** a model that tested the fixes on the clients' side. **State:** fixed.

**How it showed.** Under libvirt 9.0, a later daemon crash gave the guest I/O errors.

**Cause.** The hook's marker named the process and the volume, and was removed only by a check that ran while the disk was detached.

**Fix.** The marker names libvirt's block node, and the hook asks for that again whenever the node reports a new attachment time. A replacement that fails before it has changed anything is repeated by the next check.

**Tests.** `TestAttachTimeChangesOnlyAfterADetachment`, and the finder's script for the hook.
