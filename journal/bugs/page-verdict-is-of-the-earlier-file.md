# Verify showed an earlier file's green verdict for a tampered one

**Found by** a model tester, in Chromium on 0.17.0: row W8 of the page's faults.

**How it showed.** That happened for a file dropped during a check, and for two files dropped at once.

**Cause.** A start was ignored while the last one ran, and the browser ignores two files on an input for one.

**Fix.** A new file replaces the running check, also for drafts and key files. Several files are refused.

**Test.** `TestAVerdictIsOnTheLastFileThatWasGiven`.
