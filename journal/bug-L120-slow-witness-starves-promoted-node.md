# L120: slow witness starves promoted node

**Found by** a model that tested the fixes of forced promotions and hooks. **State:** open. No fix has been tried.

**How it shows.** If a node that was promoted by force needs over 1 s for a round trip to the witness, and the old primary returns with the link down, that one serves old data. The promoted node keeps its data, and fails requests.

**Cause,** from reading the code. The promoted node's swap compares the lease (`membership/swap.go`), which the old primary renews each second, so it always loses.

**Next step.** Let the promotion reach the witness without comparing the lease's revision.

**Test.** The expected failure `L120-slow-witness-starves-promoted-node.py` in `test/knownbugs/scripts`.
