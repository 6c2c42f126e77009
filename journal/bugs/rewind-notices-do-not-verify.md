# No notice of a rewind verified

**Found by** a model acting as tester, as `rewind-notices-do-not-verify`. A fix caused it: the first [rewind](../rewinds.md), 50a96b5d, which was never released.

**How it showed.** `verify` told each member that the certificate was not valid.

**Cause.** A rewind was valid only with a comment line, which notices leave out.

**Fix.** Readers check the form, which needs no comment. `verify` says what was kept and on whose word, and says so if the copy lacks the witnesses' note. It used to print "Witnessed" with no witnesses, and a sentence for each blank.

**Test.** `TestACertificateSaysThatTheLogWasRewoundAndItsNoticesVerify`.

That fix and its test are in 13c1e102, which was reverted too.
