# 3,600 checkpoints made the ruling on offer drop a saved sale

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** With the log key, the witnesses were shown 3,800 checkpoints whose entries nobody got. One mirror was rolled back and one lagged. The offer gave up the saved round that the third served.

**Cause.** The witnesses no longer retained that round, and one mirror's word was too little for the offer.

**A fix that failed.** A witness whose answer was 3,600 entries past a round counted for it, if a mirror held it. One mirror could then [force an unwitnessed round](one-mirror-forces-an-unwitnessed-sale.md), so that was taken back.

**Open.** The round is one of the refusal's choices, but not the first. Idea: count only witnesses that retain nothing so old, and never let such a claim remove the shorter choice.

**Test.** `TestKnownIssueManyCheckpointsPushASavedRoundOutOfTheOffer` in `internal/audit/head`, and `TestKnownIssueARulingGivesUpARoundThatTheWitnessesMayHaveForgotten` in `internal/recovery`.
