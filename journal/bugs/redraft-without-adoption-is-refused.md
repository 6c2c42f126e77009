# A record that no longer needed to adopt a quarantine could not be drafted again

**Found by** the test suite, on the main line.

**How it showed.** Once the true verdicts turned up, `recover` gave up its unsigned draft, and then stopped with "this recovery was last given another ruling".

**Cause.** The adoption was taken out of the next ruling, but not out of the intent that it is compared with.

**Caused by a fix?** Yes, by 93cea305.

**Fix.** One function takes it out of both.

**Test.** `TestAnUnsignedDraftAdoptsNoListOnceTheTrueOneTurnsUp`.
