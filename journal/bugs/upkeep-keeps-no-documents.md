# An upkeep kept its last entries and not their documents

**Found by** a model that listed the documented limits which give a partial answer. [The first entry](review-list-and-upkeep-documents.md) left it open.

**How it showed.** Only a replica had the last witnessed round. An upkeep made that round stand, the replica was lost, and a recovery from the upkeep's directory reported the round's documents missing.

**Cause.** The upkeep read only entries. A recovery's `open-round/` had the same mistake: it kept a round that only the replicas had, just before they are shut down, and none of its documents.

**Fix.** Both fetch the documents into `tail-documents/`, an archive with an empty log, which is then read as any other copy. The upkeep does so before the trustees sign, and again at each run while some are lacking.
No erasure reaches that directory, so the upkeep removes it once it sees a saved checkpoint of the new epoch: mirrors cosign that only with those documents. The replica's word that it has finished is not enough.
A document that no source gives does not stop the upkeep, since it may have been erased.

**Test.** `TestAnUpkeepKeepsTheDocumentsOfItsLastEntries` and `TestAnUpkeepRemovesItsDocumentsOnceTheMirrorsHaveThem` in `internal/e2e/upkeep`, and `TestTheDocumentsOfARoundThatOnlyTheReplicasHoldAreKept` in `internal/recovery`.
