# Removed pairs and revoked keys

**Problem.** A removal was only in the witness's database, so an emptied witness registered the pair again. Only node keys could be revoked ([K21](../bugs/K21-access-control-gaps.md)).

## Removed pairs

| Option | Result |
|---|---|
| Add the two nodes' key hashes to `revoked-keys` | Needs the fleet directory, which `fleet remove` does not have, and a manual copy to each member. It cannot cover pairs whose directories the runbook has deleted, and `fleet register` could not undo it |
| Let the operator upload `revoked-keys` to the members | A stolen operator key could then revoke every key for good |
| A file in the member's data directory | The runbook empties that directory |
| **Revoke the pair's name, in a file beside the CA certificate** | Chosen. It covers every key that the pair has ever had |

Each pair has a count of removals and registrations, and copies merge by their maximum, so no copy needs to be the authority, and a merge needs no compare-and-swap.
A member merges its file with the database five times a second, and before it serves its first request. So a member that was down or replaced catches up, and one file restores an emptied witness.
`fleet remove` waits for each member's file, since an emptying may follow at once. `fleet status` sends the operator's copy, for a witness whose hosts are all new. Until it has run, such a witness admits the pair.
The gate refuses the pair, so the change of etcd's permissions was deleted. Removals of earlier releases are read from the database at each start.

The hook service runs as root what `/etc/twindisk` names, so the member may write only the subdirectory `removals/`.
A run of the runbooks under the packaged units found that an operator on a member's host replaced the member's file with one of mode 0600, so that the member could not start. The file now ignores the umask.

## Keys

The list was already checked on the client port, and at each node's handshakes. These paths were not covered:

| Path | Fix |
|---|---|
| The member port, and streams on both ports | Each request is checked, and a revocation cancels its context |
| A node's open connection to a member | The node reconnects when its list grows |
| A kept-alive connection to a node's metrics | No keep-alive with TLS |
| etcd's metrics listener | The member serves those two paths itself |
| Raft's *outgoing* connections | See below |

etcd's `TLSInfo` has no hook for a client's check of a server, and reads its `CRLFile` only in listeners. A probe beside Raft's connections, with `CutPeer`, checks other connections than Raft's.
But `AllowedHostnames` applies in both directions. So revoking a member's key adds the name of a new generation to all members' certificates, and a member requires the latest name in its own.
That takes a restart of each member. Without the name, `TestRevokedMemberIsCutOffUntilItHasItsNewKey` fails: the two intact members stored no swap for 60 s.

**Left.** `revoked-keys` reaches the nodes by a copy, and nothing shows centrally that a node lacks it. Nodes do not fetch it, because the witness would then be able to cut every replication link.

## The CA

A stolen fleet directory holds the CA's key and every other, and the only remedy was a new fleet, whose hosts could not reach those of the old one.

| Option | Result |
|---|---|
| Cross-sign the new CA with the old one, for two rounds of copies | Existing CAs have a path length of 0, so no host would accept the chain |
| Read `ca.crt` at each handshake, for no restarts | etcd reads it once, so the members would still restart. Go's client has no hook for its roots, so a node would have to verify chains by hand. Open connections of the old CA would need another mechanism |
| **Trust both, reissue, and drop the old one** | Chosen. Only the fleet directory has new logic. The last restart ends every connection of the old CA, and a daemon's restart stops no VM |

`ca/ca.crt` lists both CAs meanwhile, and the one that matches `ca.key` signs. So one rename switches the CA, and the files show which step is next.
A node that missed a restart would silently keep trusting the stolen CA, so it reports a changed `ca.crt` as a problem. A witness member does not.

Tests: `TestConsecutiveStepsOfReplacementAcceptEachOther`, `TestStepsOfReplacementAreRefusedOutOfOrder` and `TestAuthorityIsReplacedWhileGuestWrites`.
