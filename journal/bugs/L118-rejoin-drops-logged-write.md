# L118: A rejoin dropped a logged write of a returning volume

**Found by** a model that tested the fixes of S75 and L102.

**Symptom.** A sole node lost power while it wrote a new volume, and its peer was promoted by force. `rejoin` kept the torn block, and left the write only in the quarantine.

**Cause.** `pair/establish.go` preferred the image for every volume of a diverged node, also where that node was the only source.

**Fix.** The rejoin replays the log of a volume that the promoted node takes from this one. A diverged node's state no longer shows a rollback,
so a node that knows of one now decides its conflicts for the image when it becomes diverged.

**Cost.** None. The torn bytes are kept, and reported as `unverified`.

**Test.** `TestRejoinReplaysTornWriteBackOfReturningVolume`.
