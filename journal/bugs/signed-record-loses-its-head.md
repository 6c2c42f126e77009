# No recovery could finish once the one mirror with the open round was lost

**Found by** a model acting as tester of the operator's tools.

**How it showed.** The last round was at the witnesses and one mirror, which lost its disk while the trustees signed. The signed record could not finish, their keys refused another, and going on to the next epoch ended in "No ruling helps".

**Cause.** The record was drafted over entries of which the recovery kept no copy. The seed is written only after the signatures.

**Fix.** Before it writes a draft, a recovery keeps the head's hashes, its tail and [the unsaved chunks](lone-mirror-costs-a-saved-chunk.md) in `unsaved/`. A later run adds that as a source if the others lack something, and it is removed once the epoch has opened.

The tester suggested `open-round/`. Its file holds 1,048,576 entries at most, and the log key can make a longer round.

**Cost.** If the head ends in unsaved entries, its last chunk is written once more before the draft. Their documents are not kept.

**Test.** `TestASignedRecordOutlivesTheOneMirrorThatHadItsLastRound` in `internal/recovery`.
