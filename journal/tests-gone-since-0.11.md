# The tests of 0.11.0 that are gone

Eight names of a854c584 are in no later release. Before 0.14.0, a model that had written none of the code compared each with what took its place. "Broken" says what it took out of the product to see a test fail.

| Test of 0.11.0 | Now | Verdict |
|---|---|---|
| `TestARecoveryDoesNotCertifyASaleAfterWhichTooFewWitnessesShowACheckpoint` | `TestASaleThatNoAnswerCanDateIsListedAndCanBeVoided` | The refusal is now `irregular-changes`, since waiting would not help. The run with no decision, and the one with `keep`, were missing: `TestASaleThatNoAnswerCanDateIsCertifiedOnlyOnceItIsKept` restores them. Broken: the listing of undated sales. |
| `TestASkippedTransferPutsTooManyPartsInDoubt` | `TestVoidLeavesToTheTrusteesWhatAMemberMayHaveSaved` | It had no scene of `too-many-parts`, nor has the random test. One is added. Broken: the doubt that a ruling gives. `TestARecoveryUndoesTheSplittingOfARecordThatHidANeighbour` has the other half, that such edits are voided where no transfer fell. |
| `TestKnownIssueCommandThatNoWitnessSawIsLostWithThreeReplicas` | `TestReplacedKeyStaysOutThoughEveryDiskIsLost` | That wipes three of three, so no old disk meets the replacement. `TestReplacementOutlastsTheThreeReplicasThatHeldIt` restores the scene of five. Broken: taking replacements from the witnesses' list. |
| `TestKnownIssueAFullRecordHasNoRoomForAMarker` | `TestAFullRecordTakesAMarker` | The same body, which now fails where it skipped. It runs under version 7. |
| `TestKnownIssueAWatchFromAnIndexJudgesByThePresentDemand` | `TestAWatchFromAnIndexJudgesByTheDemandOfItsOwnEntry` | The same body, which now fails where it skipped. |
| `TestARulingThatAnAuditFoundUsableIsNotTriedAgain` | `TestWhatTheLogRulesOutIsRefusedBeforeTheFence` | It demanded the shortcut that was [a bug](bugs/engine-tried-ruling-refused-after-fence.md). The new test demands the opposite. |
| `TestPlaceholdersAreFilledOnlyFromTheScanThatMadeThem` | `TestEveryPathAgreesOnEveryHistoryUnderEveryVersion` | Workers get whole values, so there are no placeholders to fill. |
| `TestWitnessesGetNoListWhileAReplicaIsOfTheLastRelease` | None | The code for replicas of 0.7.0 was deleted, and the changelog forbids them. `TestPauseOutlastsTheThreeReplicasThatHeldIt` has its last step. |
