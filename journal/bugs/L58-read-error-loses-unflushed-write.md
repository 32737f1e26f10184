# L58: after an outage, a short read error let the older copy overwrite acknowledged writes

**Found by** a model that read the code for suspects, and confirmed them on the real programs.

**Symptom.** Only one disk had kept eight unflushed writes. It failed its reads for a second during the resync, and was overwritten with the flushed version.

**Cause.** No unflushed write is required after an outage, so the older copy was good, and a good copy replaced any unreadable one.

**Fix.** A copy is not good while the other is unreadable and either log lists a later write that may have been acknowledged. The block gets no verdict, however long that lasts.
The simulator's oracle now excuses such a loss only for a write that no log lists. The Spin model has the rule as `NO_WAIT_FOR_UNREADABLE_WRITE`, and its stricter property
showed that the model lacked the code's condition that an unreadable synced write stays required.

**Cost.** A sector that stays unreadable, and whose last unflushed write the peer lacks, fails its reads until it is written again. It was repaired with the flushed version.

**Tests.** `TestWriteSurvivesReadErrorOfItsOnlyCopy` and `TestDecideOnUnreadableWrites`.

**A further cost.** A read also fails if the peer was without power when the write started, so that no guest saw it succeed (`TestRandomFaults`, seed 7300305 on 68d94d3).
Letting the peer's copy stand where its log lacks the record was tried, and loses an acknowledged write if that one log file is damaged, which leaves the same evidence (`TestWriteSurvivesReadErrorBesideRolledBackLog`).
So the oracle allows that failed read.

## A write that only the readable node's log lists

A model that reviewed the open bugs found no two histories that would prevent a fix, and two causes.

**Causes.** The readable node got no rejection, since that would erase the only record. After a failover it served the flushed version.
The script `L58-write-listed-only-by-readable-node.py` showed something worse. Its rollback of all log files makes the unreadable node outdated, and the wait did not apply to such a node. Its copy was overwritten at once.

**Fix.** The wait also covers a node that has lost its metadata, unless the readable one has served alone. The readable node is rejected for a write of its own log too, and its own content becomes the fallback.
`unshared_write.go` then gives no verdict while the other copy is unreadable, copies the write if that copy holds it, and otherwise restores the fallback.

**Wrong guesses.** The first version covered only the first cause, and the script still failed. The second ignored the fallback once the unreadable node had been excluded or readmitted.
An intact block then stayed unreadable after an ordinary outage (`TestRandomReadErrorsAfterOutage`, seed 1163).

**Cost.** The survivor fails reads of that block until its peer returns, also if no guest saw the write succeed. The oracle's `mayLackUnreadableWrite` allows that.
The block needs an operator if the other node has lost records, and its copy is neither the write nor equal to the readable one, or was excluded after it lost several records of the block.
The rejection keeps one write's checksum, and that copy may hold another.

**Tests.** `TestNodeDoesNotServeBlockWhoseLostWriteOnlyItsOwnLogLists`, `TestFallbackReplacesOlderCopyAfterUnsharedWrite`, `TestRejectionForSeveralUnsharedWritesOverwritesNeitherCopy` and `TestDecideOnUnreadableWrites`.
