# A witness with a full disk passed the check before a fence

**Found by** a model acting as tester of the last fixes to the nodes.

**How it showed.** With 6 stock witnesses, 9 others offline and one with a full disk, writes went on. `recover` fenced, got 24 answers and left writes stopped.

**Cause.** The check before a fence counted status replies. A witness that cannot store a fence order still gives its status. `upkeep` made the same mistake.

**Fix.** A status says `disk_fails` while a write has failed and the disk takes none. Both checks pass over such a cosigner, unless it holds the order already. The field is not signed, so earlier releases still verify the rest.

**What it does not cover.** A witness of an earlier release does not send the field, and no witness knows of a full disk before one of its writes has failed. Like one that goes offline just after the check, it can still leave a fence short of answers until one more is up.

**Test.** `TestAWitnessWhoseDiskTakesNoWriteIsNotCountedOnToAnswerAFence` in `internal/recovery`. `upkeep` shares the function and has no test of its own for this.
