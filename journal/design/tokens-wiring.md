# Wiring tokens into the daemon

[Tokens](tokens.md) and [forwarding](forwarding.md) need a store in the log of format 5, and front ends that use them. Commit 9d1a2e85 has both, and closes the known issues of saved and proxied VMs. It was merged, and withdrawn in b3dcdcfd, because the whole test suite has not run on it. `git revert b3dcdcfd` brings it back, with a later version of this page. The rest of this page describes its first version.

## What the first version has

| Part | How |
|---|---|
| The store | A change is a flush that first appends an entry of 40 bytes, so it is held, repeated and published like one. The state's header has the value and its position |
| A connection | A replica takes the listed one's value, or the later of two. Every `Advance` frame carries the primary's, which covers a sole node's change during the merge |
| A forced promotion, `--accept-loss` | They clear the value, and the save ID |
| Role changes | `block.ErrNotPrimary`, and `Pair.AcquireVolumeLoop`, which keeps a volume's loop in both roles |
| The front ends | Each granted connection has a `holder.Session`. The node opens `vmstate.sock`, and has `volume attach` on the primary |
| Deleted | `clienthistory`, stop markers, queue positions, the markers of proxied clients and the list of snapshot readers |

VMs still follow the role there: a demotion fences the node's clients. `attachment.Registry` still admits a client first, because the hooks need its record of VMs, and because it fences the clients of an earlier release.

The simulation passes on that store, and so do the tests of `test/attach` with saved VMs and proxies, but for step 2. The rest of `test/attach` and the other tests with real processes have not run.

## Remaining steps before it can be merged

1. **Add the `dbus-vmstate` object** in both hooks (`vmstate.FormatObject`), also to running VMs, and in the XML for libvirt. Until then every restore is refused. Add the operator's override, which only has to clear `Identity.IsIncoming`.
2. **End the former primary's attachments at a switchover** while VMs follow the role. If that node dies before its first report, a client on the new primary waits for `takeover_timeout`, and NBD negotiation gives up first. `TestQEMUBehindAProxyIsFencedAfterTheLossOfItsNodesDisk` fails on that.
3. Give the fault points `join-keeps-own-attachment` and `promotion-keeps-attachment` their histories, and test `--accept-loss` against a save. Add the new entry to the recovery model, and to the fuzz targets of the log and the link.
4. `no-freeze-copy` replaces `Request.Data`, which the `Router` ignores. Move that fault point. Give `Router` and `holder.Device` an `AddWorkingSet`, or prefetching ends at them, and then repeat T1.
5. Refuse a save whose vhost-user connection ended without a clean stop. Refuse a VM that is outside the node's PID namespace, which the branch takes for an exited one.
6. Close L51, L151, L237, L241, L242, K14, L153, L50, S174 and S175: delete their scripts and rows. Run L241 on a really full disk, since its history only injects the store's error.
7. Describe the entry, the frame, the socket and the command in the manual. The changelog needs the steps for earlier saves, writers behind a proxy or `hidepid`, and snapshot readers behind a proxy. The converter should remove `metadata/clients` and `forwarded`.

## Remaining steps for forwarding and migration

1. Keep each volume's server, `Router` and sockets across a role change, and call `FenceClients` only for hooks without `features per-vm`. Give the `Router` a full pool, `io_hold_timeout` and `Supervisor.AreGuestsSuspended`, and a way to fail its requests when the daemon stops.
2. Give the secondary its volumes' names, sizes, serial numbers and limits from the primary, for example in the heartbeat's reply, so that it needs no disk.
3. Let a demoted volume end its requests without waiting for a hung disk. The `Router` waits for them.
4. Implement `holder.Host` with the hooks, and let it replace `pair.Host.SetQuorum`. The primary must count a secondary's progress notices too.
5. Admit a destination only if its source has a D-Bus connection. Otherwise the migration completes without `Load`, and the VM is killed.
6. Delete `attachment.Registry`. Three of its jobs then need a new home: a vhost-user reconnection must never get a new token, even after an orderly close or with an emptied run directory; a vhost-user client that is no hypervisor needs fencing for each volume; and the clients of the previous release must be imported.
7. Drop a deleted volume's URIs from the record, and measure T12 and T17.
