# A resumed watch stopped following stolen numbers

**Found by** a model acting as tester of the fixes to the client.

**How it showed.** One run of `watch --once` flagged a theft. The next did not print the resale.

**Cause.** Each run began with the numbers that the registry shows the holder to have.

**Fix.** The position carries the numbers that were moved away without a contact's signature, until they come back or a contact signs them away.
The holder's history was the alternative, but an intruder's replica can leave the theft out of it. Past 1,000 ranges, neighbours are joined, which flags more.
A sale that was flagged only because the history could not be read is carried too. A watch that starts with no position knows of no earlier theft.

**Test.** `TestAResumedWatchStillFollowsStolenNumbers`.
