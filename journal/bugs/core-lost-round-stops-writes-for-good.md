# After a round is lost with its mirrors' copies, writes never resume unaided

**Found by** a model tester of release 0.17.0, as `core-lost-round-stops-writes-for-good`. It is **open**.

**How it shows.** A round has its votes, and no cosignature yet. Every replica, and the two mirrors that have it, come back on disks from seconds before. With every node up, no change is saved until an upkeep. Nothing that was saved is lost. The manual called this a limit, and had left it out of Progress.

**Cause.** Only an escrowed note that is at least as large releases a witness's vote. The round's entries are nowhere, so no rival gets votes.

**Fix.** None: [no statement that exists can release the votes safely](../limits-of-the-round.md#a-round-that-is-lost-with-all-its-copies). The refusal now names the upkeep that ends the stop (`TestTheRefusalAfterALostRoundNamesTheUpkeepThatEndsIt`).

**Test.** `TestKnownIssueALostRoundWithAQuorumOfVotesStopsWrites`. The test that expected the stop is now `TestALostRoundWithAQuorumOfVotesIsSavedOnceOrNeverWhateverEndsTheWait`. It allows a rival to be saved, and then demands that the lost change never is.
