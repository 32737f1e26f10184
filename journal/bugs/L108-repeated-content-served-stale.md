# L108: a listed node served a version between two writes of one content

**Found by** a model that tested the fix of L76. **State:** fixed.

**How it showed.** A guest wrote Y over X, and then X again. One node lost power and kept only Y, and its peer could not read the block. After a failover the node served Y, and later overwrote the peer's X.

**Cause.** The last attempt of the resync took a table with the required checksum for a node with the required write, and stored no rejection. Alone, the node found Y good as a later uncertain version.

**Fix.** A readable copy that is not good is also rejected if its node has an uncertain write, and its claim precedes the required write. A copy that may stand as a torn or unlisted write is not.

**Cost.** That node fails reads of the block until its peer can supply it, as in L76.

**Test.** `TestDecideRejectsCopyBetweenTwoWritesOfOneContent`, which I saw fail without the fix. Both variants of the finder's script pass.
