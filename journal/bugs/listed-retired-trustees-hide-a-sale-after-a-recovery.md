# Retired trustees' false base hid a sale from `watch` after a recovery

**Found by** a model acting as tester (`listed-retired-trustees-hide-a-sale-after-a-recovery`).

**How it showed.** Before any new replica had run, `watch --from 0 --once` exited 0 with no event. Both honest mirrors had the record.

**Cause.** The watch read a mirror's records only if its checkpoint named a later epoch, which takes a leader. And it made do with most mirrors, though an epoch can open on a liar and the silent one.

**Fix.** It always reads the records. If any mirror is silent, a quorum of witnesses must answer, or no base is used.

**Test.** `TestAReplicaThatHidesANewEpochGivesRetiredTrusteesNoSay`. `TestVouchesDoNotCountUntilEveryMirrorOrAQuorumOfWitnessesHasShownItsEpoch` replaces the test that two mirrors of three are enough, and is stricter.

**Cost.** With a mirror silent, a first watch asks the witnesses, for up to 5 s more. If it cannot reach them either, it reads the whole log.
