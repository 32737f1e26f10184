# S68: returning volume fills disk

**Found by** a model that tested the operator's tools. **State:** open. No fix has been tried.

**How it shows.** After a forced promotion, a returning thick volume that does not fit fills the serving node's disk at each reconnection.

**Cause,** from reading the code. `catalog/converge.go` allocates without the check of `space.go`, also on the serving node.

**Next step.** Check the space first, and let the operator delete the volume.

**Test.** The expected failure `S68-rejoin-fills-promoted-node.py` in `test/knownbugs/scripts`.
