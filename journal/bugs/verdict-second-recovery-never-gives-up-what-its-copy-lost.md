# A second recovery never gave up what its own copy had lost

**Found by** a model acting as tester, as `verdict-second-recovery-never-gives-up-what-its-copy-lost`.

**How it showed.** One tile rotted in every source and in `DIR/copy`. `recover` opened the epoch, and said to recover again and give it up. The next run fenced, ignored `give_up`, and ended in the same error.

**Cause.** The copy went on claiming the chunk that had failed its hash, so the next audit skipped it again.

**Fix.** The copy keeps an empty file for each such chunk, and claims it no more until it is kept again. What is left of it is still read, since it may be nowhere else. An audit also reads every range that `give_up` names.

**Test.** `TestRehashingMendsTheOwnCopyOrNamesTheLoss`, `TestAnAuditReadsWhatItIsToldToGiveUp`, and the tester's script.
