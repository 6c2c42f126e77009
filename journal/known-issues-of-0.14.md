# What became of the known issues of 0.14.0

d6a4d9b1 had 56 tests named `TestKnownIssue...`, and 52 of those names are gone. A script found the commit that removed each, and the tests that came with it. A model that wrote none of the code read the doubtful ones. None vanished without a decision.

| Fate | Meaning | Count |
|---|---|---|
| Fixed | The scene now ends rightly. Under rules 8, only for new entries. | 14 |
| Refusal | The command stops and says why, where it guessed or went on. | 8 |
| Cut | The feature, or the support for something old, is gone. *Old logs* can [still suffer it](../docs/spec/old-logs.md), and the test pins what happens. | 15 |
| Limit | **Not fixed.** It was judged to be so by design, and the test pins it. | 15 |

[Limits](../docs/limits.md) has all of the last kind but two. WHOIS ranks as [a lookup does](../docs/spec/state.md#which-records-cover-and-which-is-most-specific), and drafted edits that come out of order get a refusal that loses nothing.

All the guards were run. 53 pass and none of those skips. The two that are themselves known issues are skipped, since [they are open](../KNOWN-ISSUES.md).

| `TestKnownIssue` | Fate | Commit | Guard |
|---|---|---|---|
| `ABackupUndoesALostErasureThatWasPassedOn` | Fixed | 641bb39e | `TestARecoveryIsUnfinishedUntilALostErasureThatWasPassedOnIsOrderedAgain` |
| `AChangeThatAFalseSealMisledIsUnauthorized` | Fixed by rules 8 | ed2b7d59 | `TestAChangeThatAFalseSealMisledIsNotCalledUnauthorized` |
| `AddingAContactWipesRolesThatAForgeryHid` | Fixed by rules 8 | ed2b7d59 | `TestAddingAContactKeepsRolesThatAForgeryHid` |
| `AnOrderForSeveralHoldersFallsWithOne` | Fixed by rules 8 | 67bf04d7 | `TestNoOrderTiesAHolderToAnothersEnrolment` |
| `AFirstWatchMissesASecondTheftInAnothersName` | Fixed | 911003ab | `TestAFirstWatchReportsASecondTheftInAnothersName` |
| `AFreedNumericIDCannotComeBack` | Fixed | e60ee52f | `TestAFreedNumericIDComesBack` |
| `AFullMajorityKeepsErasedData` | Fixed | bfffb578 | `TestAFullMajorityKeepsNoErasedData` |
| `ALoneNodesWordHidesThatItHasLostAChunk` | Fixed | ee21b21c | `TestNoNodesWordHidesThatOnlyTheOwnCopyHasAChunk` |
| `APaddedResendPaysForNoSignature` | Fixed | 5ea0ecbe | `TestAResendPaysForTheSignaturesThatItAdds` |
| `AnOversizedBodyIsInvitedBeforeItIsRefused` | Fixed | 5ea0ecbe | `TestAnOversizedBodyIsRefusedBeforeItIsInvited` |
| `ASaleThatLapsedOnAnIdleLogRaisesNoAlarm` | Fixed | d650e86f | `TestASaleThatLapsedOnAnIdleLogRaisesAnAlarm` |
| `AVotedRoundWithNoCopyStopsWrites` | Fixed | 9d67e059 | `TestWritesResumeAfterAllReplicasLoseTheirDisksInMidRound` |
| `NoCutGoesBehindTheLatestRecord` | Fixed by records of version 3 | f265cb68 | `TestTheLatestRecordsEdgeAllowsACutThoughEveryCopyEndsBeforeIt` |
| `UpdatesPassTwoSeconds` | Fixed with near mirrors; **open** with far ones | 7352e00d | `TestANewLeadersFirstTripRunsDuringItsElection`, `TestKnownIssueUpdatesPassTwoSecondsAmongFarMirrors` |
| `ABranchInAHoleIsOfferedAsACut` | Refusal | 88d2df56 | `TestABranchInAHoleIsNoCut` |
| `AClaimEndsALaterOrganisationsKey` | Refusal | 8e2a5070 | `TestAClaimStopsUntilALaterOrganisationsKeyIsTheHandle` |
| `ACostHasNoBound` | Refusal, for memory; fixed for imported rows; a limit for a holder's own record | fd244856, 83dec0b6 | `TestAnAuditThatOutgrowsItsLimitStopsAndSaysSo`, `TestSparseAllocationsFromAnImportedRowAreNeverRefused` |
| `AHoldPartsAGroupThatOverfillsARequest` | Refusal | e60ee52f | `TestASaleThatOverfillsARequestIsPartedOnlyWithConsent` |
| `ANoteOutlivesAChangeThatWasSettledElsewhere` | Refusal | ea1d608d | `TestARerunDoesNotSucceedOnAnEarlierRunThatWasUndoneElsewhere` |
| `NewKeysForAllMakeBuyersTheirSellers` | Refusal | e60ee52f | `TestNewKeysForAllDoNotMakeBuyersTheirSellers` |
| `OneFreshIDCountsAsASale` | Refusal | e60ee52f | `TestOnlyTheOperatorTellsAFreshIDFromASale` |
| `ReconcilingMakesARemarkOfACountryThatAnImportKeeps` | Refusal | af6b104f | `TestNeitherImportNorReconcileTakesABadValueInSilence` |
| `ASellersDraftGetsTheBuyersRefused` | Cut: drafts in notices | 66b78b53 | `TestASellersRepeatedChangesDoNotGetTheBuyersRefused` |
| `ATransferWithNoDraftHoldsUpALaterOne` | Cut: drafts in notices | 66b78b53 | `TestRepeatingEveryChangeGivesBackTheServedState` |
| `EarlierProgramsCannotReadANoticeWithAWholeDraft` | Cut: drafts in notices | 66b78b53 | `TestANoticeOfFormat7StillGivesItsDrafts` |
| `EarlierProgramsMissAnEditThatFoundNoSlot` | Cut: old programs. The test passed at 0.14.0. | d3241a88 | `TestASetCommandUnderOldRulesNamesTheUpkeep` |
| `OutdatedWitnessesLoseAPause` | Cut: old programs | dc4eea75 | `TestWitnessesThatRefuseTheCallConfirmNoPause` |
| `StoredDocumentsTakeTheRaftLogsRoom` | Cut: writes with no mirrors | f7cff767 | `TestAnOutdatedEpochRefusesChangesAndKeepsItsCheckpointFreshUntilOneUpkeep` |
| `WitnessThatSignedALostRoundIsStranded` | Cut: writes in the old kind of epoch | f7cff767 | `TestWitnessThatVotedForALostRoundSignsOn` |
| `TheOldKindOfEpochKeepsAnUnwitnessedRound` | Cut, as above; old logs | f7cff767 | `TestARecoveryKeepsAndAnnouncesAnOpenRoundOfTheOldKind` |
| `TheOldKindOfEpochCanNeedACut` | Cut, as above; **open** for a wiped witness | f7cff767 | `TestAWitnessGoesNoFurtherThanTheOthersHaveInAnEpochThatDoesNotEscrow`, `TestKnownIssueLiarsAndAWipedWitnessGetANewTreeCosignedInAnOutdatedEpoch` |
| `AnEarlierProgramsEndedSetComesBack` | Cut: writes under rules 1 to 6; old logs | 34c3dd74 | `TestUnderOldRulesAnEarlierProgramsEndedSetStillComesBack` |
| `OldRulesDropASaleWithAnUnrelatedOrder` | Cut, as above; old logs | 34c3dd74 | `TestOldRulesStillDropASaleWithAnUnrelatedOrder` |
| `OldRulesOverwriteAHiddenEdit` | Cut, as above; old logs | 34c3dd74 | `TestOldRulesStillOverwriteAHiddenEdit` |
| `OldRulesWipeAHiddenRecord` | Cut, as above; old logs | 34c3dd74 | `TestOldRulesStillWipeAHiddenRecord` |
| `OldRulesRaiseNoAlarmAtAnUnapprovedName` | Cut, as above; old logs | d3241a88 | `TestAnAuditListsAnUnapprovedNameOfOldRules` |
| `TwoPagesAtOneAddressMakeAnHonestChangeIrregular` | Cut, as above; old logs | d3241a88 | `TestAPageLosesNoneThatAForgeryHidAtTheOnlyAddress` |
| `ABusyWorkerIsTakenForCutOff` | Limit | 534f1617 | `TestAWorkerTooBusyToTakeBatchesCostsOnlyTime` |
| `AChangeHidesASecondFalseState` | Limit | e6812bae | `TestKnownIssueAChangeHidesASecondFalseStateFromPastAlarms` |
| `AFollowerThatStartsWaitsForWitnessesThatHang` | Limit | 6d653b34 | `TestAFollowerThatStartsAnswersNothingWhileItWaitsForWitnessesThatHang` |
| `ALightAddressIsRefusedBesideHeavyOnes` | Limit | 534f1617 | `TestALightAddressIsRefusedOnlyOnceTurnsComeTooSlowly` |
| `AnErasureIsLostWithItsEntry` | Limit | 66b78b53 | `TestANoticeSaysToRepeatAnErasureThatMayBeLostWithItsEntry` |
| `AnOldPeerListRevivesAReplacedKey` | Limit | 534f1617 | `TestOnlyThePeerListDecidesWhereNoReplacementCanBeKnown` |
| `ASecondSlowRoundStillRefusesWrites` | Limit | 534f1617 | `TestWitnessesThatTurnSlowGetWritesRefusedForTwoRoundsOnly` |
| `AVoidedErasureSpoilsEveryBackup` | Limit | 641bb39e | `TestNoBackupPassesForWholeWhileAVoidedErasureHasCostADocument` |
| `DraftedEditsOfAnAssignmentMustKeepTheirOrder` | Limit | ea1d608d | `TestADraftedEditOfAnAssignmentIsRefusedAfterALaterOneAndLosesNothing` |
| `HistoryOfAffectedNumbersNeedsTheWholeArchive` | Limit | 534f1617 | `TestAHistoryIsRefusedAndNotCutShortWhileBlocksAreUnfetched` |
| `SeedAloneCannotLinkAnOldCheckpoint` | Limit | 534f1617 | `TestASeedLinksAnOldCheckpointOnlyOnceACopyIsInReach` |
| `StockWitnessesShrinkTheMarginForARecovery` | Limit | 641bb39e | `TestRecoveryDoesNotStopWritesThatOnlyStockWitnessesKeepGoing` |
| `TheLastReplicaTwoRoundsBehindAnswersNoRead` | Limit | 5ea0ecbe | `TestTheLastReplicaTwoRoundsBehindAnswersOnlyOnceAMirrorIsBack` |
| `TrueSealsOverOneBucketCostAsTheSquare` | Limit | 534f1617 | `TestTrueSealsOverOneBucketAreLeftUncheckedAndNotCalledFalse` |
| `WhoisRanksAPieceBehindALargerAssignment` | Limit | 5b3567f5 | `TestWhoisRanksAPieceByItsRecordAsALookupDoes` |
