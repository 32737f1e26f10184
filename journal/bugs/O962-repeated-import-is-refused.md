# O962: a repeated `volume import` was refused as in use

**Found by** a model that ran the system tests with each release of a connection delayed by 100 ms. `TestImport` failed.

**Cause.** The command ends before the node has released its connection. The next one waited for that only if the import was unfinished.

**Fix.** It waits for any volume of that name. **Cost:** the refusal of a volume that is really in use takes 5 s.

**Test.** `TestRepeatedImportWaitsUntilItsEarlierConnectionIsReleased`.
