# A follower from before version 7 failed a lookup of a set that the client had just written

**Found by** a model acting as tester of the clients of 0.13.0, as a [lead](../leads-0.14.md). Another reproduced it on 0.13.0.

**How it showed.** Behind nginx, one of two followers had been cut off since before the upkeep. `lookup set:NAME` failed four times in four.

**Cause.** A client that has been away leaves out `min`, so as to share cached answers. It asked again after a stale answer, but took the stale follower's 400 as lasting.

**Fix.** It asks again, with `min`, after that too. A client that has not seen version 7 may still be refused, as it may get any old answer.

**Test.** `TestAServerFromBeforeVersion7DoesNotRefuseASetForGood`.

**Cost.** One more request where the registry has not adopted version 7.
