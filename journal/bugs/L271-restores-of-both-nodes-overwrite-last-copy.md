# L271: A repair overwrites the last intact copy after restores on both nodes

**Found by** the random simulation. **State:** open, and not diagnosed.

**Symptom.** The oracle reports that node b overwrites the last intact copy of a block. Before that, b's metadata was restored, the witness was emptied, and a's image was restored.
The oracle had already marked the block as lost and bad. So this may be the assumption about a node that is restored together with the witness, and an error of the oracle. Nothing has shown that,
nor whether the quarantine kept the bytes.

```sh
go test ./test/simulation -run 'TestRandomFaults$' -args -first-seed 910011129 -seeds 1 -min-storage-faults 3 -trace-block vm01:2
```

It is one of 7 failures in 3,840 fresh seeds with `-min-storage-faults 3`, on commit 097ac22f. The others were not traced:

| Seeds | Failure |
|---|---|
| 910004024, 910004506, 910006917 | The pair waits for an operator after the witness has restarted or lost data |
| 910008926 | Unexplained bytes are overwritten without being kept |
| 910010418 | A read fails although an intact copy was available |
| 910002201 | A false report of `unverified` |
