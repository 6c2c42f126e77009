# One member's edits of a large AS set froze every feed

**Found by** a model tester of release 0.17.0, as `clients-set-edits-silence-every-holders-feed`.

**How it showed.** After 1,000 additions to a set of 250,000 members, another holder's feed lacked a hijack for about 20 minutes, with status 200.

**Cause.** The chronicle folded the whole set twice for each change, and every feed waits for the chronicle.

**Fix.** An addition or a removal is noted from the lists that it stores, and a page not at all. Only a replacement or an end folds the set. For that and any other slow change, a step that takes over 5 s, and 0.1 ms for each entry, leaves the rest without notes. Those changes are listed at once, without their earlier values. The find's run fell from 48 s to 3 s.

**Test.** `TestAnEditOfASetIsNotedByItsOwnWords` and `TestSlowNotesHoldNoFeedUpForLong`.
