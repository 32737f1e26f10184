# S166: a missed discard of written zeros freed nothing

**Found by** a model that tested the clients with real file systems. **State:** fixed.

**How it showed.** A guest filled a sparse volume with zeros until one node was full and excluded, and then discarded them. That node rejoined with all of them allocated, and the next write excluded it again.

**Cause.** The resync compares contents, and written zeros equal a hole.

**Fix.** Under the job's lock, a block gets an ordinary copy of zeros, which is a discard, if the decision keeps it without a report, both nodes read it as zeros,
the primary has last zeroed it without its excluded peer, and it is a hole in the primary's image. Thick volumes and adoptions are left alone.

**Cost.** One listing of extents for each chunk with such zeros. A short discard is repeated on the peer even if that has a hole there.

**What remains.** A block that a guest's own read compares during the resync stays allocated, and so do the zeros that earlier resyncs have left. A discard while the pair is in sync frees both.

**Failed attempt.** The first version also discarded the holes that an interrupted write of data had left dirty, which `TestBlockHistories` showed as an unexpected write.

**Test.** `TestResyncDiscardsWrittenZeros`.
