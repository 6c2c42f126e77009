# An upkeep that release 0.4.0 drafted with few mirrors could not be finished

**Found by** a model acting as tester of the fixes to recovery.

**How it showed.** Release 0.4.0 drafted an upkeep while two of three mirrors were dead, and two trustees signed. After an upgrade, `operator upkeep` and `trustee sign` failed on every run with "nothing shows that anybody holds entries", and writes stayed stopped.

**Cause.** Trustees ask such a draft for the head's last entries, and only a new draft was given them.

**Fix.** If trustees would refuse the draft on disk, `operator upkeep` reads its head from the sources and its own directory, and renews the unsigned lines. It does not draft again, since other answers would give another digest, which the signers' ledgers refuse.

**Test.** `TestUpkeepAddsTheLastEntriesToADraftThatLacksThem`.
