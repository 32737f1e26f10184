# L96: A rejoin erased a volume that the promoted node had finished again

**Found by** a model that tested the fix of L78.

**Symptom.** Only the peer had finished a creation. On the promoted node, `volume resize` to the same size, or `volume set` and `volume create`, finished it under the same ID. The rejoin then overwrote the only copy with zeros.

**Cause.** Only `Create` had the check, and it used the entry's latest generation, which `volume set` renews.

**Fix.** The entry stores `CreationTerm`. `MarkReady`, which every way of finishing passes, refuses a creation from before the promotion, and `Resize` does so before it fills the image. Cost: on a promoted node, only `volume create` or the rejoin finishes such a volume.

**Test.** `TestPromotedNodeFinishesNoEarlierCreation`.
