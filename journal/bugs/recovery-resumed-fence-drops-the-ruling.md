# A ruling that was given before the first draft was forgotten on resuming

**Found by** a model acting as tester of the fixes to recovery.

**How it showed.** `recover --ruling` drafted the fence. Resumed without the flag, it certified a state in which the voided change stood.

**Cause.** Only a drafted record kept its ruling. So a new ruling whose run was refused or killed was lost too.

**Fix.** Each run [saves what it was given](../intent.md), and no record is drafted or first signed under anything else.

**Test.** `TestARecoveryThatIsResumedAtItsFenceAsksForItsRuling`, and the seeded `TestNoRunOffersARecordUnderAnotherRulingThanTheLastThatWasGiven`, both seen failing.

**Cost.** Such a run stops and asks. The directory gains `intent.json`.
