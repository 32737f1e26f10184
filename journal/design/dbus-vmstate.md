# The server for QEMU's dbus-vmstate object

## The problem

Neither vhost-user nor NBD tells a migration or a restore from a boot. QEMU's `dbus-vmstate` object carries bytes of ours in the migration stream, but expects a D-Bus message bus with a helper on it.
Its client is a guest's QEMU, so it is untrusted. QEMU never reconnects, and the daemon restarts at every upgrade.

## Options

| Option | Outcome |
|---|---|
| A `dbus-daemon`, with the node as a helper | Rejected. It is one more service whose restart would cut off every VM for good, and all VMs would share one bus |
| godbus's `Conn` | It has no server side, and reads ahead, so a connection could not pass to the next daemon |
| godbus's `DecodeMessage` and `EncodeTo`, as in the prototype | **The decoder leaks.** It creates a Go type for each signature in its input, and the runtime never frees those. With v5.2.4, 10,000 messages of 123 bytes with random nested signatures left 426 MB on the heap |
| **A decoder for method calls alone, and godbus's encoder** | Chosen. Filtering the signatures first would have needed the same walk over the header fields, which is 35 lines. Only `Load` has an argument that matters |

A wrong guess: the helper has a unique name, so `StartServiceByName` and `GetNameOwner` looked needless. QEMU calls both for the bus itself, and every save failed without them.

## Restarts

A call is peeked, and the fd-store's process consumes it and sends its reply in one step, as for vhost-user. The next daemon therefore repeats an unanswered call, and the server needs no state of its own.
A reply takes the serial number of its call. A reply must fit in a packet of that process, which outlives upgrades and has 16 KiB of JSON. So a payload has at most 8 KiB.

## QEMU's traps

| Trap | Answer |
|---|---|
| It ignores an error of `Save` | `ListQueuedOwners` precedes both `Save` and `Load`, and calls `PrepareTransfer`. `FormatObject` always sets `id-list` |
| `object-del` closes its socket in the background, so `object-add` may connect first | A second connection of a process ends the first, and waits for its `Disconnect` |
| It waits 25 s for a reply | A call's context ends after 20 s, and when QEMU exits |
| libvirt 11 hides the error's text | The server logs it |

## Bounds

Authentication has 1 KiB and 10 s, header fields 1 KiB, and a body 16 KiB. A user has 512 connections and 1,000 messages a second, because each message takes the fd-store's mutex. A client that reads no replies is disconnected.

## Tried

The tests pass with QEMU 7.2.22 and 10.0.2. Under libvirt 9.0, a guest with a vhost-user disk got the object while it ran. After a SIGKILL of the server it was saved and restored 16 times, and a refused save left it running.
From `PrepareTransfer` to `Save` took a median of 4.5 ms, and to `Load` 5.4 ms, with a maximum of 10 ms, at a load average of about 100 on 32 cores. Each fuzz target ran 200,000 inputs or more.

## What the node must still do when it opens the socket

- libvirt does not record an object that was added to a running domain. A restore or a migration then fails with `Unknown savevm section`, until the destination's XML has the argument. `virsh restore --xml` worked.
- Give the socket the group of the vhost-user directory.
- A node that becomes the secondary closes all stored connections. It must leave those whose names begin with `StorePrefix`.
