# With one mirror or none, a hole at the latest record left no cut

**Found by** a model that tested [the fix for such a hole](depot-hole-at-an-upkeep-fences-for-good.md), of which this is the rest.

**How it showed.** The only copy lacked the last rounds, and the block in which the latest upkeep's head ended. `recover` fenced, and was then refused with no cut. With three mirrors it offered one.

**Cause.** A cut leaves out the witnesses' answers, so they cannot show that it extends the floor. Only an escrow by two mirrors could stand in.

**Fix.** A note that a quorum of witnesses cosigned stands in too. Liars and stock witnesses together make no quorum, so one of its signers had the proof. The draft and the certificate carry that note.
The refusal also names only the entries after the copy's end as missing, and no longer all since the floor.

**Tests.** `TestAHoleAtTheFloorLeavesAHeadAndCuts`, `TestANoteShowsALostFloorOnlyIfAnHonestCosignerIsOnIt` and `TestACutPastALostFloorRestsOnItsCosignedHead`.
