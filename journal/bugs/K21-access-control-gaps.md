# K21: gaps in access control

**Suspected by** a model that compared the manual with the requirements. **State:** fixed.

**How it shows.** Three gaps were reproduced:

- QEMU's user needs the NBD socket's group for NBD disks, and can then read every volume.
- A deleted volume's data stays in the quarantine.
- An emptied witness admits a pair that was removed.

**Cause.** One NBD socket serves all volumes. Nothing deletes quarantined files. A removal is stored only in the witness's data.

**Failed fix.** Other users had to give the qualified name over NBD. [Every user can read it](L152-qualified-names-are-public.md), so that was undone.

**Fixed.** After 4,096 deletions, every new name counts as reused: `TestEveryNameCountsAsReusedOnceTombstonesAreDropped`.

**Fixed on the host.** A user other than root and the node's own reaches only the volumes of that user's VMs, on every socket. Each VM of `qemu-vms` has its own user, and the hooks run in a service of their own.
[The design](../design/access-control.md) has the rule, and its limit: libvirt's domains without a `<seclabel>` share one user.
Tests: `TestUserReachesOnlyTheVolumesOfItsVM`, `TestVolumeSocketOffersOnlyItsVolume`, `TestVMOfQEMUHookReachesOnlyItsOwnVolumes`, `TestServiceRefusesForeignVariables` and `TestOnlyTheHookServiceIsPrivileged`.

**Left.** A stopped pair never learns of its removal. To an emptied witness it looks exactly like a pair that must register again, so only a list outside the witness can tell them apart.
No fix was tried for the keys, the external etcd and the relay.
Deleting a volume removes its ranges from both quarantines, also from shared archives: `TestDeletionRemovesVolumeFromQuarantine`. Files of volumes that were deleted earlier stay.
That first applied to named images too, which `volume delete` keeps, and so broke promise V11: moving a volume to another pair lost its saved bytes. They now stay if either node's image is named, until a later volume of that name is deleted with its own images: `TestDeletionLeavesQuarantineOfNamedImage`.

**Tried.** Each of three scripts showed its gap in 3 of 3 runs, on its own files and processes, and each control passes.
The group was also suspected of reaching `volume delete`, as the manual said. The control socket has mode 0600, so the manual was corrected. These follow from the manual, and were not tried:

- A QEMU of `qemu-vms` runs as the node's user, and can read every image.
- The libvirt hook puts the daemon in the group `libvirt`, which is equivalent to root.
- The keys of the CA, the operator and the witness's members cannot be revoked.
- An external etcd ignores `revoked-keys`, and nothing checks its authorization.
- The campaign's relay has no authentication.

**Closed at the witness in 0.5.0.** [Removals are kept outside the database, and every key but the CA's can be revoked](../design/revocation.md). External etcd clusters are refused.
Tests: `TestEmptiedWitnessRefusesRemovedPair`, `TestRemovalOutlastsEveryCopyButOne`, `TestRevokedOperatorKeyIsRefusedOnEveryPort`, `TestRevokedMemberIsCutOffUntilItHasItsNewKey` and `TestNodesReplaceTheWitnessKeyWithoutARestart`.
The campaign's relay, which is a test program and not in the package, still has no authentication.

**Closed for libvirt in 0.5.0.** The hook gives each domain without a static label a user of its own, and creates its account, from which libvirt takes the groups. A definition of 0.4.0 needs no change.
The right of a user whom no hook lists now belongs to the process that has the volume, and no longer to its user. A domain that runs at the upgrade shares its user until its next start or `vms migrate`.
Tests: `TestDomainReachesOnlyItsOwnVolumes`, with a system libvirtd, and `TestUserReachesOnlyTheVolumesOfItsVM`. [The CA can be replaced](../design/revocation.md#the-ca): `TestAuthorityIsReplacedWhileGuestWrites`.

Rejected, without a trial: a label without an account (QEMU needs three groups), records in `/run/userdb` (they need one more NSS module), and a pool of accounts (a migration needs the same ID on both nodes).
