# Tests changed with the control plane

| Test | Change | Reason |
|---|---|---|
| `TestDiskOfEarlierPromotionNeverServesAfterReadmissionOfItsSuccessor` | Requires that the primary keeps serving, and no longer promotes it again | S203 is fixed. The checks of the data are unchanged |
| `TestFullWitnessIsReportedAndCleared` | Raises the alarm again while it waits for the reports | The witness now clears it after 15 s |
| The script of S77 | Replaced by `TestFullWitnessShrinksItselfAndAcceptsSwaps` | The pair waited only for a write at the witness |
| `TestMirroredFileIsWrittenOnFullFileSystemWithoutTheReserve` | Deleted | Nothing has called `WriteMirroredFile` since format 5 |
| The refusal of the name `x.importing`, and its omission from `fleet volumes` | Deleted | The converter removes the marker volumes of formats 1 to 3, so that name is an ordinary one |
| `TestUndeliveredReportsOutlastRestart` | No longer requires that the file of the queue is removed | An empty queue keeps its file. The test still requires that a second restart delivers nothing |
| `TestCommands` | Expects the rate and the time left in the line `Resync`, with and without an estimate | That line no longer shows a position that includes holes |
