# K07: a block that a guest had read could change back

**Suspected by** the models that wrote the specification, and **shown by** a model that checked clients' histories.

**How it showed.** A write tears on the primary's failing disk during a resync, and succeeds on the peer. A read of the volume or of a snapshot returned the new version. After the peer's death, both returned the torn mixture.

**Cause.** `executePlan` returned an unlisted peer's bytes although the local repair had failed, so no listed node held them.

**Fix.** That read fails if the primary's own copy is under an interrupted write, since the primary would accept that copy once it is alone. A copy that is merely damaged is never accepted, so the peer's bytes are still served there.

**Cost.** Such reads fail until the local disk takes the repair, or the peer is lost.

**Test.** `TestReadReturnsNoVersionThatOnlyExcludedNodeHolds`.

**What remains.** In the [recovery model](../../spec/README.md), both versions of an unacknowledged write stay good after a read, so later damage can bring back the other one. Five attempts to show that on the real programs have failed.
A sole node that cannot store its acceptance of a torn write still serves it, and a returning peer can then supply a known version.

**Closed in 0.5.0.** A record is closed on every listed node before its block is served, and a closed block has one checksum. The [recovery model](../../spec/README.md) now checks that no read is taken back. `TestReadReturnsNoVersionThatOnlyExcludedNodeHolds` still has the first history.
