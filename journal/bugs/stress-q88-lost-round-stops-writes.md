# A lost round that reached the witnesses and no mirror stopped all writes

**Found by** a model acting as tester of stress and overload.

**How it showed.** Three of five replicas committed a round while the mirrors were away, and it got its votes. Two went down and the third lost its disk. The other two and the empty one then got no votes for anything.

**Cause.** A witness votes only for what extends its last vote, and votes were asked for while a bare majority had the only copies.

**Fix.** The votes wait until one replica more than a majority stores the round, or a mirror does. Any majority then has it after one lost disk, or can fetch it. The rule is in the tally, and the simulation's leader follows it. It only delays a request, which the simulation's adversary could always do, so no rule of a witness or mirror changed.

**Test.** `TestRoundThatIsLostWhileTheMirrorIsAwayStopsNoWrite`. The older scenes of a voted round with no copy now feign the spare one, and assert what they did.

**Cost.** A round waits for the fourth replica's disk. With two replicas down it waits for two trips to the nearest mirror, which used to run beside the votes; if the mirrors are down too, the witnesses are not asked, and `status` has no news of them. Writes can still stop if the spare copy is out of reach too, as when every replica is restored before a mirror had the round. `TestLostRoundWithAQuorumOfVotesWaitsForItsHolderOrAnUpkeep` shows that, and the two ways out.

Always waiting for a mirror was rejected on paper, since it adds two trips to every round. Releasing a vote on the mirrors' word was not tried: it would end the rule that rounds with a quorum's votes lie on one chain, on which a mirror relies when it cuts its log.

## What is left

No leader can end it by itself. A witness drops a vote only for an escrowed note, a mirror escrows only on a quorum's votes, and those need the lost entries. Nor will two mirrors' promise never to escrow the round do: one may lie, and have escrowed it with the third.
A safe release needs a quorum of witnesses to promise never to cosign the round, which is what a fence does. Doing that without the trustees is possible, but needs views in votes and escrowed notes, and so a new kind of epoch. It was not tried.

`TestNoCutInARoundAndALostDiskStopWrites` covers what is promised, with seeded cuts in a round. It fails if the votes wait for no copy.
