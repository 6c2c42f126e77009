# One lying mirror got a ruling offered that dropped a saved sale

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A sale was saved, and its note never reached the mirrors. A further round went to the witnesses and one mirror, which served false entries for the tile in which the saved log ended. `recover` offered only to give up that tile, which both honest mirrors held up to the sale. The trustees' checks passed, and the sale was lost.

**Cause.** A history counted as held once its right edge was proven. The honest mirrors' entries could not be proven under it, and nothing noticed that their answers were neither within it nor outside it.

**Fix.** A history counts as not held if the sources can place a mirror's answer, or a cosigned checkpoint, on neither side of it (`internal/audit/head/unlinked.go`). The replicas are then asked, and the ruling on offer gives up the round. One honest copy of the longer history places them all, so a liar cannot use this against a saved one. It does not apply if a fully cosigned checkpoint, or a quorum of mirrors, goes past that point on that history: a hole there is damage, and to give up all that follows would lose more.

If entries are missing and a mirror has not answered, the recovery waits for all answers, and settles again if any came. `trustee check` calls a record wrong that gives up such entries.

The first version counted any longer answer as a sign of saving. The log key can give an honest mirror one, on any branch.

**Cost.** With entries missing and a mirror frozen, a recovery waits up to 20 s longer.

**Test.** `TestAMirrorThatHidesWhereTheSavedLogEndsCostsNoSavedEntry`, `TestHonestMirrorsThatAreLedDownLongerBranchesCostNoSavedEntry` and `TestCheckRefusesToGiveUpEntriesThatASilentMirrorMayHaveSaved` in `internal/recovery`.
