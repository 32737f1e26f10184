# Tokens and save IDs

Release 0.4.0 guessed who a client was, from `/proc`, NBD options and queue positions, and guessed from a history of device stops
whether a saved VM was stale. Each fix stored more evidence that could itself be lost ([L51](../bugs/L51-restore-vm-over-changed-volume.md),
[L151](../bugs/L151-stale-save-matches-later-stop.md), [L237](../bugs/L237-save-on-cut-off-primary.md) and seven more). It also could not let a VM run on the secondary.

Now a volume has one replicated value: a token with its node, and a save ID. `serve/token` is the primary's side, and `serve/holder` each node's.
[Forwarding](forwarding.md) carries requests and calls. The daemon uses them while VMs still follow the role: see [the wiring](tokens-wiring.md).

## What storage must hold

| Option | Verdict |
|---|---|
| A claim is one log entry for all the VM's volumes | The first design. Volumes have loops, positions and conditions of their own, so it would have been the log's only entry that spans them |
| The primary decides under one lock, and stores each volume by itself | Chosen. If only some are stored, no rival can get all of them, and the claimant's repetition stores the rest. The model holds with that fault added |
| A save ID is valid while no write record follows it | Not built. No extra write, but adoption, replay, resync and every repair would have to know the rule |
| The gate stores a cleared ID before the first write after a save | Chosen. One more log write, once, and storage sees 40 opaque bytes. A crash between the two refuses a save whose content may be unchanged, but a write had been submitted |

After a failed store, the earlier value stays in force in memory, and either may survive a failover. That is safe because no client has been told of the later one.

## One token for each client and volume

The first model gave a resuming source a new token. Its node then has two for a while, and the rule that ends an attachment needed an exception.
Keeping the token removes that, and the holder needs no save ID to resume, so a lost reply to `Save` costs nothing. The model holds for these bounds:

| Volumes | Faults | Commands | Writes | Variant | States |
|---|---|---|---|---|---|
| 1 | 2 | 2 | 2 | | 6,633,314 |
| 1 | 2 | 2 | 2 | Booted on the secondary | 6,574,061 |
| 1 | 2 | 2 | 2 | Long daemon outages | 8,301,597 |
| 1 | 1 | 3 | 2 | | 1,943,909 |
| 1 | 3 | 1 | 2 | Booted on the secondary | 5,639,344 |
| 1 | 4 | 0 | 3 | Booted on the secondary | 1,748,664 |
| 2 | 1 | 2 | 2 | | 2,254,408 |
| 2 | 2 | 2 | 1 | | 15,129,887 |

## Reports instead of events

Every call and heartbeat carries the node's whole list of grants, and an attachment that the latest list lacks has ended. A message for each exit
would have needed its own resending across crashes and role changes. The node records a token before it asks for it, so no list can lack a granted one.
The primary's own node uses the same calls, without encoding, so a role change alters nothing for a client.

## What the model takes as one step

Each of these has a fault point and a history, unless it says otherwise.

| Rule | Without it | Found by |
|---|---|---|
| A heartbeat sees a decision before it is stored | A hung disk delayed the end of a taken-over attachment. The peer returned, was confirmed, and resumed its VM beside the restarted one | The simulation, in 1 of 2,000 seeds |
| A grant that took longer than `peer_timeout` is asked for again | A reply that waited through a pause starts a VM that has been replaced | Reasoning |
| A refusal because of the other node's client waits for two of its heartbeats, or for its takeover | A destination claims and dies, and the source is killed because that exit is not yet reported | Reasoning |
| A destination is admitted only once the primary has its report | The source exits, and the primary restarts the VM. It has no fault point | Reasoning |
| A VM whose process has ended counts as present until a later check has finished | A VM that ran between two checks is restarted after its power-off | Reasoning |
| A node's "off" stops counting once the VM has run on the other node, or was killed by this one | A VM that was saved on a and restored on b is never restarted | Reasoning |
| An expired lease is not renewed until the lost VMs are killed | After a pause, a heartbeat beat the suspension, and a VM that could not be killed kept running. It has no fault point | A history, in 1 of 100 seeds |

**A wrong guess.** The list of superseded VMs first kept only names that the latest check had listed. A VM that was defined after that check
and then killed stayed off, in 11 of about 5,400 seeds. It now keeps the latest 2,048 digests of names.

**The peer's silence** is not the membership's `contactAt`, which restarts at a role change and would double the time to a failover's restarts.
Calls alone do not suffice either: a primary renews its own lease without calling its peer. So control messages count too.

## Where the design was silent

| Case | Decision | Why |
|---|---|---|
| When a destination claims | At its first request or queue start, or by itself once no VM holds the volumes | A claim at `Load` would kill a source that resumes after a late failure. Without the second part, an idle NBD guest leaves its volumes open to tools |
| Where `Save` does its work | In the call before it | QEMU ignores an error of `Save` |
| A source that has lost to its destination | It is killed only when it claims, or after a suspension | Its manager normally ends it, and would report a kill as a failed migration |
| A tool that a VM has replaced | Its reads go on without a token. Its writes and flushes fail | A copy can finish, and no flush vouches for writes that a promotion has lost |
| `volume attach` | Always draws a new token, which replaces tools and earlier URIs | A second call must fence a hung VM behind a proxy |
| Tools beside a URI | Those of its node join it. Those of the other node replace it while it has no connection | NBD has no read-only open, so `qemu-img info` would otherwise end the URI |
| A snapshot's reader behind a proxy | Needs the snapshot's ID in its URI | No list of readers outlives a reboot |

## Limits

- An NBD guest runs until its first request. If libvirt resumes both ends of a migration, both run until one of them makes a request. Claiming for a VM that the hook calls
  running was rejected: that state lags QEMU's by some milliseconds, and a false claim by the source would kill the destination.
- A dead or paused daemon cannot suspend its VMs. They are fenced from their disks, but stay on the network until it returns.
- A VM that is restored on the other node, which dies before the first node has heard of that, stays off as saved.

## The simulation

`test/simulation/attachments` runs the three packages on two real `pair.Pair` nodes. It keeps each attachment in the volume's last block, as an FUA write,
so the real code replicates and resyncs it. All volumes share one loop there, and forced promotions occur only in scripted histories.
Unflushed writes may be lost if both nodes lose their caches, so random runs avoid that.

**The oracle's own errors.** It compared times with `<`, so a write that followed an acknowledgement in the same instant superseded nothing, and two fault points passed.
It also took the first of several zeroings that match a sector. Only the fault points exposed the former.

| Run, without a failure | Code |
|---|---|
| 20,000 random seeds from 100,000 | One connection instead of four lanes. The first 5,400 of them had found the bugs of the superseded VMs before |
| 73,942 runs: 11 faults on either node, at each event of seven commands, for one seed | Before the last two small changes |
| 2,000 random seeds from 500,000 | Final |
| 4,000 random seeds from 1 | The branch `tokens-wiring`, with attachments in the log of format 5, and a loop for each volume |
