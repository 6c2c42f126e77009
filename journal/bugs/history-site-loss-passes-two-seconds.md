# Edits took over 2 s when the leader's site was lost

**Found by** a model acting as tester of the record of requests.

**How it showed.** With witnesses and mirrors 250 ms away, half or more of the losses of the leader's site took some edits to 2.0 to 2.5 s.

**Cause.** Four waits add up: the old leader's draft, the election, the inherited round and the edit's own. The inherited round took three trips to the mirrors, and a client waited at a cut-off leader until that gave up.

By a trace with mirrors 110 ms away, those are 0.4 s, 0.2 s, 0.6 s and 0.65 to 0.85 s. Nearly all the slow edits were sent in the 1.1 s before the loss.

**Fix.** In part. Followers keep a challenge from each mirror. A new leader asks for the inherited round's cosignature with an empty upload, beside its other first calls. A client prefers a replica with a later term.

**Test.** `TestNewLeaderNeedsOneTripForARoundThatTheMirrorHasCosigned`, `TestUpdateDoesNotWaitAtALeaderThatHasBeenReplaced`. The script still fails: 3 of 18 losses, on an overloaded machine. All three were cuts that hold packets back, and the slowest saved edit took about 2.3 s.

**Cost.** One more call to each mirror at a new leader, and from each follower every 20 s.

Not tried: sealing a new leader's first round as soon as the inherited one has its votes.

By count, with trips of 270 ms and an election of 300, the worst edit takes six trips and the election: 1.92 s. One that misses the new leader's first seal takes two more. Sealing at the votes would spare new edits a trip, but the inherited round would then be saved only with the next, two trips later, unless both could be at the mirrors at once. With two replicas down, an edit takes up to seven trips, or 1.89 s.

No further fix was tried for 0.14.0. `TestARoundTakesThreeTripsOrFourIfItWaitsForACopy` now holds each round to its count, on a simulated clock, with seeded distances, hung cosigners and new leaders. It has the real collector and witnesses, but no election and no real mirror.

**Fixed in 0.16.0** for witnesses 250 ms and mirrors 100 ms away, by [a head start for the new leader](../copy-first.md#the-head-start). The tests are `TestANewLeadersFirstTripRunsDuringItsElection` and
`TestARoundThatBeginsAtTheLastOnesVotesDelaysNeither`, which count trips. With mirrors 250 ms away too, the floor is now 1.85 s before any work, so 2 s is still passed there, and [more often than before](../promise-checks-0.16.md#a-lost-leader-among-far-mirrors).
`TestKnownIssueUpdatesPassTwoSecondsAmongFarMirrors` keeps that open.
