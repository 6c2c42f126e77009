# 3,600 checkpoints made the ruling on offer drop a saved sale

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** With the log key, the witnesses were shown 3,800 checkpoints whose entries nobody got. One mirror was rolled back and one lagged. The offer gave up the saved round that the third served.

**Cause.** The witnesses no longer retained that round, and one mirror's word was too little for the offer.

**Fix.** A witness whose answer is 3,600 entries or more past a round may have forgotten it, and counts for it if a mirror holds it. The offer then [keeps that round](offered-ruling-still-drops-a-saved-sale.md), unless it has a rival.

**Test.** `TestARulingKeepsWhatTheWitnessesVouchForAndNeverTheLongest` and `TestAHeadThatStopsShortOfARoundInDoubtIsFoundOut` in `internal/audit/head`.
