# Copies of both nodes displaced the running pair, or served beside it

**Found by** a model that tested the manual's limits. **State:** see the last paragraph.

**How it showed.** Block-level copies of both nodes of an in-sync pair booted beside the originals, and confirmed the record at the witness. If the originals could not reach the witness, both pairs served. Afterwards all four stopped.

**Cause.** To the witness, that equals a power loss of both nodes.

**Fix.** Copies must dial each other, and not the originals. So each node stores its `peer_address` while the record lists its instance, and removes it at a clean stop.
Two rebooted nodes of an in-sync pair that both find another stored address do not connect, and so change nothing at the witness.

**Cost.** If both servers fail and both return at new addresses, one needs its old address or `promote --force`. Moving one node, or both after a clean stop of either, is unaffected.

**What remains.** Copies with the same `peer_address`, as in a cloned network, and copies that were taken after a clean stop.
The originals' next published checkpoint exposes those, so they must boot within about 6 s of the copy, or the originals must be cut off from the witness.
In the second case, these histories give the copies and the witness the same state: both servers have lost power, or they still serve without the witness (M4). The first must recover by itself.

**Rejected on paper.** Keeping the stored address through a clean stop would refuse the copies of the expected failure, but also every pair that is moved to new addresses, whose bytes are the same.
It would leave copies in a cloned network, and help only while the originals have been cut off from the witness ever since the copy.

**Not tried.** Watching the originals' status keys would close the 6 s. It would delay every recovery from a power loss of both nodes by 8 s, and the copies overwrite those keys themselves.

**Tests.** `internal/membership/moved_pair_test.go`. The change only refuses connections, which the membership model already does at will, so that is unchanged.

**Expected failure.** `L65-copies-of-both-nodes.py` copies both nodes after a clean stop, and an original and a copy then accept writes alternately. A copy of one node does not serve. Copies with the same `peer_address` were not tried.

**Closed in 0.5.0,** except for a stated assumption. The record holds both servers' hardware IDs and addresses, and [a pair in which both have changed waits for `confirm-pair`](../design/witness-rules.md#copies-of-both-nodes), also after a clean stop. The script above then exits with 0.
Tests: `TestCopiesOfBothNodesWaitForAnOperator` and `TestPairOnOtherServersWaitsForConfirmation`.
Copies of which one has its original's hardware ID and address leave the same state everywhere as a power loss of both servers, of which the other was replaced. That must recover by itself.

**Open** for that remainder. Waiting for the originals' status at the witness, and refusing an unknown hardware ID, would narrow it.
