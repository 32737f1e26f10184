# L40: A used device stopped the promoted node at the rejoin

**Found by** a model that tested the operator's tools.

**Symptom.** A volume was created while degraded, on a device that held other data on the absent node. After that node's forced promotion, `rejoin` stopped every VM. A second promotion served the foreign content, and the next rejoin overwrote the only copy.

**Cause.** `createVolume` took any content for the volume's own forgotten writes, which marks a sole node as rolled back.

**Fix.** On a promoted node, an image that no catalog has recorded for the volume, or that the operator has accepted, counts as never held (`mayHoldOwnWrites`). It is overwritten without the quarantine, as by any creation on a named path.

**Test.** `TestReturningVolumeTreatsForeignContentAsBlank`.

**Other attempts, and what remains.** A promoted node that was restored from before the volume's creation, and whose named device still has the volume's recorded identity and content, still stops at the rejoin. So may, by reading, one that crashes between opening the used device and storing the first state file.
