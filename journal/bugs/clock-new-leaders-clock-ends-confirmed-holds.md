# A new leader's wrong clock ended confirmed holds

**Found by** a model acting as tester of the core under faults, on release 0.13.0. 0.11.0 and 0.12.0 have it too.

**How it showed.** `operator hold` reached a leader before its first quorum. With that replica's clock 3 h fast, every other hold with less than 3 h left was deleted, at the witnesses too.
With it 3 h slow, the command confirmed a hold that was already over. The held numbers were then sold.

**Cause.** It is the rest of [the new leader's clock](core-new-leader-goes-by-own-clock.md). That fix made admission wait for the witnesses' time. Holds came later, and their edits took the fallback, the replica's own clock, both to date the new hold and to drop ended ones.

**Fix.** Those are two questions, and now have two answers.

- A hold is dropped only by a time that witnesses signed: the leader's reading, or else that of the last saved checkpoint plus the time since it was served here. The second can only be early.
- A new hold is put in force at once with a guessed end, which shortens no earlier hold on the same thing. Before it is confirmed, a leader with no reading asks a quorum of witnesses for the time, and stores the hold again if the guess was more than 2 s off.

The same mistake was in two more places. A follower with a fast clock left holds out of its status and lookups; it now goes by its checkpoint. `reconcile` ended the holds that the replica had shown by the member's clock; it now takes them as shown.

**Not chosen.** Waiting for the first quorum would refuse every hold in a fenced epoch, or while mirrors are down. A signed time in the reply about holds would be missing from every released witness. So the time is the HTTP `Date` of their replies.

**Cost.** Before a leader's first quorum, a hold takes one more trip to the witnesses. Whoever can alter the replies of ten witnesses at that moment can misdate that one hold, whose end the command prints.
A hold whose command failed keeps its guessed end. After a restart with no quorum, a replica may show a hold that has ended, until the next checkpoint. A pause's `since` can still be a guess, and decides nothing.

**Test.** `TestNewLeadersFastClockEndsNoHold`, `TestHoldThatANewLeaderWithASlowClockConfirmsIsInForce` and `TestFollowersFastClockHidesNoHold` in `internal/replica`. The change to `reconcile` has no test of its own.
