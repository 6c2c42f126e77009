# A recovery waited twice for frozen cosigners before its fence

**Found by** `TestOnlyTheFirstPassWaitsOutAFrozenCosignerForVersion3`. A fix caused it: the one that keeps a young registry's bases though cosigners are down (7ca95acc, 73813578).

**How it showed.** The question whether the cosigners read version 3 took 20 s, and its patience is 10 s. An intruder writes meanwhile.

**Cause.** The roll has up to six waits, and each had the whole patience. Each also lasts at least as long as the poll has run, so they doubled.

**Fix.** They share one deadline.

**Test.** That test, unchanged, and `TestFrozenCosignersOfBothGroupsCostARollItsPatienceOnce`.
