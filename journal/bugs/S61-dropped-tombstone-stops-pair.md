# S61: A dropped tombstone stopped the serving node

**Found by** a model that ran stress tests.

**Symptom.** A node returned after more than 4,096 deletions, with a volume whose tombstone was gone. Its serving peer marked itself as outdated.

**Cause.** The volume joined the serving node's catalog, and no listed node had its content.

**Fix.** An entry that is older than every tombstone of a full list counts as deleted, unless the node was promoted by force. Its image is kept as a `.kept` file.

**Test.** `TestVolumeWhoseTombstoneWasDroppedStaysDeleted`.
