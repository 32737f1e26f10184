# L152: qualified names served as secrets, but every user can read them

**Found by** a model that tested the fixes on the clients' side. **State:** the false claim is removed, and [the node now checks each user](../design/access-control.md).

**How it showed.** A user in the NBD socket's group took a qualified name from `/proc/net/unix`, and read and wrote that volume.

**Cause.** The name is in the path of a vhost-user socket, and in QEMU's command line.

**Fix.** The restriction is undone, with its shared rate limit, through which one user could keep all QEMUs from reconnecting. The manual says again that whoever can connect can open every volume.
Isolation needs a socket for each volume, or a secret that is no name. Neither was tried.

**Test.** `TestUserReachesOnlyTheVolumesOfItsVM`.
