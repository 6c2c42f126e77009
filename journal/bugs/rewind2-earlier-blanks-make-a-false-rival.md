# After one rewind, a sound backup was called a rival

**Found by** a model tester of the second [rewind](../rewinds.md), as `rewind2-earlier-blanks-make-a-false-rival`.

**How it showed.** The next recovery accused the witnesses, and lost the backup.

**Cause.** `EndsInHole` read the unknown root between two blanks as a conflict. A fix caused it.

**Fix.** The rule was reverted, in 61b8e7c5, before any release. To bring it back, compare the trees' nodes there.

**Test.** None, since nothing writes or accepts a rewind.
