# Tests that changed with the witness's rules

[The rules](witness-rules.md) and [revocation](revocation.md) have the reasons.

| Test | Change | Reason |
|---|---|---|
| `TestRestoreOfExternalEtcdStartsNewIncarnation`, `TestRestoreOfExternalEtcdIsDetectedWithoutLostWrite`, `TestExistingEtcdClusterHasItsOwnCredentials`, `L64-restore-unseen-by-excluded-node.py` | Deleted | No node accepts such a cluster: `TestExternalEtcdIsRefused` |
| `TestIncarnationThatNoMemberHoldsIsNeverServed` | Its last two lines are deleted | They ran `renew-incarnation`, which is gone |
| The check of `witness.tls` in `cmd/twindisk` | Expects the refusal of external clusters | The key is gone |
| `TestRecordOfFormat1IsMigratedAndReplaced` | Renamed. It also migrates version 2, and refuses 4 instead of 3 | The record has version 3 |
| `TestEarlierProtocolVersionIsRejectedInBothDirections` | Expects version 5 | The hello has changed |
| `TestCopiesOfBothRunningNodesDoNotConnect` | Now `TestCopiesOfBothNodesWaitForAnOperator` | The copies connect, but must change nothing at the witness and serve nothing. It ends with `confirm-pair` instead of a promotion |
| `TestRebootedPairConnectsAtNewAddresses` | Now `TestRebootedPairNeedsNoOperatorUnlessBothNodesHaveChanged`, without the case of a clean stop | That case is L65, and now waits for the command |
| `L65-copies-of-both-nodes.py`, `K08-restored-sole-node.py`, `K21-emptied-witness-admits-removed-pair.py` | Deleted | Fixed, and ported. The Go tests of the first two do not copy or restore a disk, since the nodes wait in either history |
| `S39-sole-node-after-witness-reboot.py`, `S55-outage-with-one-bad-metadata-file.py` | Deleted | Ported: each requires the wait, runs `fleet confirm-witness`, and checks the data. Of S55, only `empty` was an expected failure, and only it is ported |
| `TestPeerOfCloneDoesNotMirrorUnderEarlierRecord`, `TestEarlierRejoinEndsSessionWithPeerOfClone`, `TestCloneWithLostTermsDoesNotDisplacePair`, `TestNewIncarnationGrantsNothingBesideLeaseHolder`, `TestSoleNodeResyncsNewDiskAfterWitnessLoss` | Run `ConfirmPair` | A degraded pair's record is lost. Their checks are unchanged |
| `TestWitnessIsRestoredToBeforeAnExclusion`, `TestWitnessIsRestoredWhileSoleNodeIsDown`, `TestOracleAllowsUnnoticedReplayOverRepeatedContent`, the archives of `test/format`, the campaign's `old-witness-and-stale-node` | Run `confirm-pair` | The same |
| The simulator's `endFaults` | Runs `confirm-pair` if a node asks for it **and** the witness has lost data since its last confirmed record | The same. After any other fault, recovery still needs no operator |
| The membership model | `OUTRANKING` sends no swap under a confirmed record | The code never did |
| Tests that call `listenOnPeerPort` | Use a helper | It takes the list of revoked keys |
