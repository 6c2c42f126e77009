# After 256 checkpoints, a round that no witness signed was again the only choice

**Found by** a model acting as tester of the further fixes to rulings.

**How it showed.** As in [the earlier bug](denied-round-is-forced.md), but with 260 checkpoints on the other branch. `trustee check` called the witnessed head wrong, even with `--give-up`. Release 0.6.0 let the trustees keep it.

**Cause.** The witnesses had to deny the round for the shorter head to be a choice, and a few seconds with the log key keep them from that.

**Fix.** Only what enough witnesses signed for one of them to be honest removes the shorter choices. A round on the mirrors' word is still the offer. To decline it takes `in_doubt` in the ruling, and `--give-up` from each trustee.

**Cost.** Trustees who agree to it can give up a round that two mirrors did save, and that the witnesses have forgotten. The evidence is the same in both cases. Two tests in `internal/audit/head` held that they cannot, and now expect the choice.

**Test.** `TestAFloodForcesNoRoundThatOnlyMirrorsSigned`, seen failing.
