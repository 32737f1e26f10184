# Tests that changed with the rule for forced promotions

See [the rule](forced-promotion.md). *Kept* means that the test now requires the volume to be absent, and the image to be unchanged at its kept path, where it used to require the volume's return.

## Deleted, because the fault cannot occur

| Tests | Reason |
|---|---|
| `membership`: `clock_jump`, `history`, `undated_history`, `short_service`, `promotion_precedence`, `returning_peer` | No history or clock orders promotions. `TestLaterPromotionPrevails` and `TestPromotionOutwaitsLease` have the two promotions and the returning peer |
| `membership`: `interrupted_promotion`, `missed_takeover`, `paused_promotion`, `TestLateSwapRevivesNoPromotionThatHasYielded`, and the earlier tests of `promotion_test.go`; simulator: `promotion_lapse`, `TestPromotionOfServingNodeIsStored` | No promotion exists outside the witness. See `TestInterruptedPromotionServesOnlyOnceRepeated` and `TestInterruptedPromotionIsRepeated` |
| `TestRollbackOutlastsStartOfRejoin` | Every volume now records the rollback before a resync |
| `catalog`: `returning_space`, `returning_named_space`, `unfinished_space`, `TestRefusedReturningVolumeCanBeDeleted`, `TestVolumeOfFormat1ReturnsAfterForcedPromotion` | No volume returns, so none needs space |
| Simulator: `TestKillOfPromotedNodeAtEachStepOfReturn`, `TestInterruptedReturnAfterPromotionStopsOnlyThatVolume`, `TestSecondPromotionDoesNotAcceptUncopiedBlocks`, `TestUncopiedBlocksFailAfterPromotionAndLossOfTheirSource`, `TestCrashAfterPromotionKeepsLoggedWritesOfReturningVolume`, `TestRepeatedPromotionKeepsWritesToUnfinishedCopy` | They interrupt a return. `TestUnfinishedFirstCopyStaysOffline` has the crash and the second promotion |
| `spec/promotion` | Replaced by `FORCE` in the membership model |
| Fault points `returning-peer-prevails`, `serving-node-stores-no-promotion`, `promotion-outlasts-outage`, `promotion-compares-lease`, `missing-reads-show-dead-peer`, `forced-terms-collide`, `report-only-dirty-blocks`, `crash-loses-diverged-reports` | Their code is gone |

## Ported

| Earlier tests | Now |
|---|---|
| Simulator: `first_copy_mixture`, `outdated_source`, `provisional_copy`, `damaged_source`, `uncopied_hole`, `alternating_promotions`; the scripts of L228 and L240 | `TestUnfinishedFirstCopyIsOfflineAndKeepsBothImages` and `TestUnfinishedFirstCopyStaysOffline`. They require both whole images unchanged, and then adopt the peer's |
| `TestPromotedNodeYieldsToLeaseHolder` | `TestPromotionIsRefusedWithoutWitness` |
| `TestPromotionOutlastsReturningPrimary`, `TestRejoinIsRefusedUntilNodeKnowsOfPromotion` | `TestReturningPrimaryNeverServesBesidePromotedNode` |
| The three `TestTwoForcedPromotions…` | They need two witnesses now: `TestPromotionsAtTwoWitnessesStopWhenTheyMeet` in `membership` |
| `TestVolumeThatOnlyPeerFinishedReturnsAfterPromotion` | `TestVolumeThatOnlyPeerHasIsListedAndKept` |
| `TestVolumeThatReturnsAfterRollbackIsReported`, `TestInterruptedRejoinKeepsWritesAfterRollback` | `TestVolumeThatOnlyRolledBackPeerHasIsKept`, with a power loss in half of the seeds |
| The scripts of L229, L243, O115, S153 and L220 | The tests that their files in `journal/bugs` name |
| The script of S174 | It empties the witness instead of stopping it, and still fails |

## Changed outcomes

| Tests | Change |
|---|---|
| `catalog`: `discarded_changes`, `promotion`, `rejoin`, `unrecorded_promotion`, `blank_unlisted_image`, `import`, `merge`, `TestPromotedNodeKeepsImageWithoutMetadata` | Kept. `TestImportOfUnknownStageIsReplacedOnlyAfterAcceptance` is a part of `TestImportThatOnlyPeerHasFinishedKeepsBothImages` |
| Simulator: `interrupted_creation`, `TestVolumeThatOnlyOutdatedPeerHas…`, `TestRejoinReplaysTornWriteBackOf…`, `TestPromotionDuringFirstCopyAcceptsNoUncopiedBlock` | Kept |
| `volumes`: `TestVolumeThatPromotedNodeHasLost…`, `TestLostCatalogKeepsGrowthThatPeerMissed` | They run `volume import` or `volume adopt`, and check the same data |
| `volumes`: `TestRejoinWaitsForDeletionOfVolumeThatOverlaps…`, `TestRejoinCreatesNoVolumeThatOverlapsLiveOne` | Kept. Four tests no longer wait for a second term |
| `TestBytesOfAcceptedImageWithoutMetadataAreKeptAndReported` | It also needs `rejoin`, since the accepted image differs |
| `TestForcedPromotionAfterOutageReleasesNoDamage`, and one case of `decisions.txt` | The peer is no source: reads fail until `repair --accept-loss`, after which the test checks the same data |
| `TestForcedPromotionCompletesHeldRequests` | `TestForcedPromotionFailsHeldRequests`: the node's VMs are fenced |
| `TestOldPayloadLeavesLaterWriteAfterDetectableRollback`, `TestSupersededPayloadLeavesLaterDiscard`, `TestTornWriteBackIsReplayedAfterRestartWithoutWitness`, `TestLaterPromotionOutlastsReturnOfWrongNode`, `TestOnlyReadsRuleOutOtherServer` | The witness runs during the promotion, and failed reads rule out nothing |
| `TestDivergedNodeReportsAfterCrash`, `TestRejoinDoesNotBlameTheDisk` | One node writes alone, since equal images need no `rejoin` |
| `TestImageOutlastsTombstoneThatDeletedNoContent` | Two cases are one, since `Tombstone.IsUnfinished` is gone: such a tombstone never had a name digest |
| `histories.txt` | `forced-promotion` is reported exactly if the copies differ, and four histories run `repair --accept-loss` before they read the same version |

## The oracle

- **Looser:** a block that is damaged on the promoted node counts as lost. A run in which that node lacks a volume ends early, once it has checked the peer's kept image and read the other volume.
- **Stricter:** the excuses `isReturnOfOutdatedVolume` and `noteUnfinishedCopies` are gone.
- The campaign's checker requires a report of `forced-promotion` for exactly the differing blocks, apart from coarse reports.
