# A forgery that needed both a ruling and lost entries was certified unlisted

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** A holder removed a key. A thief put it back with a stolen key, and sold a block with it. The removal was then lost and given up. With an audit's progress from before the loss, a recovery under a ruling on the stolen key listed nothing under `revived`, and the sale stood.

**Cause.** The progress gives the replay with the lost entries and without the ruling. The recovery has the one with the ruling and without the entries. The sale stands in both, and falls only in a third, which cannot be made: it would have to read the lost entries again.

**Fix.** The progress clears changes only up to the first entry whose effect the ruling may change. Later ones are listed as untried. A ruling that only voids proven forgeries changes no effect, so the usual way on needs no further decision.

**Cost.** With both a loss and such a ruling, the trustees decide on every later change, as they do with no progress.

**Test.** `TestProgressFromBeforeALossClearsNoChangeAfterAStolenKey` in `internal/recovery`.
