# The questions doubted a locked-out owner, and not the thief

**Found by** a model acting as tester of the fixes to disputes.

**How it showed.** A thief removed the owner's key, and their files conflicted. `questions.txt` had `DOUBT` for the owner's and `confirm` for the thief's.

**Cause.** The mark ignored cautions, and a conflict with a removed key is one. No release has this.

**Fix.** Both sides of every conflict are marked `DOUBT`.

**Test.** `TestAFileThatARemovedKeyContradictsIsDoubted`, seen failing.

**Cost.** A thief's file puts that mark on the owner's too.
