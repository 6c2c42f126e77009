# Costly changes made a recovery discard the progress that proved a forgery

**Found by** a model acting as tester of the replay without the ruling.

**How it showed.** An audit proved a sale by a removed key. The intruder then logged 1,200 wide changes, and the removal was lost in every copy. `recover` listed the sale among 61,843 untried changes, and `revive_untried` certified it.

**Cause.** `withLostEntries` dropped the progress if the replay from it was given up.

**Fix.** It then judges authority from that progress, or else takes the verdicts that the progress has. Only the changes after the progress are untried. Whether the progress was saved under a ruling is now asked before the replay (`replay.GoesOnWithin`), since its verdicts may be used without one.

**Test.** `TestACostlyTailDoesNotDiscardWhatProgressProves` in `internal/recovery`.
