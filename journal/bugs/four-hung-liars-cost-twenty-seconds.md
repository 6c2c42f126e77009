# Four witnesses that hung added 20 s to a fenced recovery

**Found by** a model acting as tester of the further fixes to rulings and dates.

**How it showed.** With 12 others offline, `recover` took 21 s. 0.6.0 took 1.

**Cause.** The calendar [waited for a quorum](quick-witnesses-still-postdate-a-theft.md), which only a timeout could rule out.

**Fix.** After a fence it waits for 19 replies and a grace. Its periods stay true, and may lack a start. An audit still waits, since its calendar is what rulings are made from.

**Test.** `TestAFencedRecoveryDoesNotWaitOutWitnessesForItsCalendar`, seen failing, and the tester's script.
