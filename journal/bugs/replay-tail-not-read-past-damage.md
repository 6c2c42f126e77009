# A tail was not read past 1 MiB of damage

**Found by** a model acting as tester of the replay.

**How it showed.** One copy lost over 1 MiB of its tail, and the other a page elsewhere. The audit offered to give up the
witnessed head. A node with such a tail cut it off and kept no `.damaged` copy.

**Cause.** The scan stopped after 1 MiB as if the file ended there. Tails past the limit on missing frames were dropped in silence
too.

**Fix.** The scan goes to the end of the file, and passes zeros quickly. Any limit that is reached leaves the source unread.

**Test.** `TestATailIsReadPastAnyLengthOfDamage`, `TestTailsPastTheLimitsAreUnreadAndSpareTheTrueOne`.
