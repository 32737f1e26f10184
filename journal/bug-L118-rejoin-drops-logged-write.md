# L118: rejoin drops logged write

**Found by** a model that tested the fixes of S75 and L102. **State:** open. No fix has been tried.

**How it shows.** A sole node loses power while it writes a new volume, and its peer is promoted by force. `rejoin` keeps the torn block, and leaves the flushed write only in the quarantine.

**Cause,** from reading the code. `pair/establish.go` prefers the image for every volume of a diverged node, also where that node is the only source.

**Next step.** Confirm the log of a volume that the promoted node lacks.

**Test.** The expected failure `L118-rejoin-drops-logged-write-of-returning-volume.py` in `test/knownbugs/scripts`.
