# `keep_at_least` was ignored when the answers settled a head

**Found by** a model reproducing known issues.

**How it showed.** Trustees chose to keep a round in doubt. Two more witnesses answered, and the recovery left that round out
without a word.

**Cause.** It was compared on one of three paths.

**Fix.** Every settled head is compared, and a shorter one is refused as `unmatched-ruling`. The script that found it cannot set
its case up any more, since its first run needs no ruling. The second test below runs the same steps on the real programs, with a
mirror silent.

**Test.** `TestAHeadShorterThanTheRulingKeepsIsRefused`, `TestARulingThatKeepsARoundIsRefusedOnceMoreAnswersExcludeIt`.
