# An earlier client still called a given-up sale kept

**Found by** a model acting as tester of the changes to notices, histories and lookups. 0.12.0 shows it too.

**How it showed.** A follower sent the entry, and `history` of 0.12.0 showed it as `kept`.

**Cause.** Only the new client left it out.

**Fix.** Servers leave it out too.

**Test.** `TestAServerThatHasAGivenUpEntryCannotShowItAsKept`.

**Cost.** None.
