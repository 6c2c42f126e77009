# 3,600 checkpoints made the ruling on offer drop a saved sale

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** With the log key, the witnesses were shown 3,800 checkpoints whose entries nobody got. One mirror was rolled back and one lagged. The offer gave up the saved round that the third served.

**Cause.** The witnesses no longer retained that round, and one mirror's word was too little for the offer.

**A fix that failed.** A witness whose answer was 3,600 entries past a round counted for it, if a mirror held it. One mirror could then [force an unwitnessed round](one-mirror-forces-an-unwitnessed-sale.md), so that was taken back.

**Fix.** Each witness is asked for all that it retains from the round on. Unless a quorum so shows that it never signed the round, the refusal and the check [leave the choice to the trustees](../giving-up-in-doubt.md). The shorter head stays a choice, so no mirror forces the round.

**Test.** `TestARoundThatMayHaveBeenSavedIsNeitherDroppedNorForcedUnasked` in `internal/recovery`. The two earlier tests wanted the round on offer after one long checkpoint, which is the fix that failed.
