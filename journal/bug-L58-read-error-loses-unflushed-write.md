# L58: after an outage, a short read error let the older copy overwrite acknowledged writes

**Found by** a model that read the code for suspects, and confirmed them on the real programs.

**Symptom.** Only one disk had kept eight unflushed writes. It failed its reads for a second during the resync, and was overwritten with the flushed version.

**Cause.** No unflushed write is required after an outage, so the older copy was good, and a good copy replaced any unreadable one.

**Fix.** A copy is not good while the other is unreadable and either log lists a later write that may have been acknowledged. The block gets no verdict, however long that lasts.
The simulator's oracle now excuses such a loss only for a write that no log lists. The Spin model has the rule as `NO_WAIT_FOR_UNREADABLE_WRITE`, and its stricter property
showed that the model lacked the code's condition that an unreadable synced write stays required.

**Cost.** A sector that stays unreadable, and whose last unflushed write the peer lacks, fails its reads until it is written again. It was repaired with the flushed version.

**What remains.** If only the readable node's log lists the write, that node is not given a rejection, which would erase the record. If the other node is then lost, it serves the flushed version.

**Tests.** `TestWriteSurvivesReadErrorOfItsOnlyCopy` and `TestDecideOnUnreadableWrites`.

**A further cost.** A read also fails if the peer was without power when the write started, so that no guest saw it succeed (`TestRandomFaults`, seed 7300305 on 68d94d3).
Letting the peer's copy stand where its log lacks the record was tried, and loses an acknowledged write if that one log file is damaged, which leaves the same evidence (`TestWriteSurvivesReadErrorBesideRolledBackLog`).
So the oracle allows that failed read.

**Expected failure.** `L58-write-listed-only-by-readable-node.py` rolls back the log of the unreadable node, and the survivor serves the flushed version. With that log intact, the read fails.
