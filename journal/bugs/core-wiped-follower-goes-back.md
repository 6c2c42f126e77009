# A follower that had lost its directory answered at an older checkpoint

**Found by** a model tester of release 0.17.0, as `core-wiped-follower-goes-back`.

**How it showed.** It had answered at size 9. On an empty disk, with the mirrors down and one replica a round behind, it answered at 7.

**Cause.** Its floor was lost with the directory, and it waited only for rounds that the witnesses had gone beyond.

**Fix.** Until it has first been current, it also waits for the witnesses' last round, unless so many mirrors lack that one that it has no quorum. Meanwhile it tries to put that round together from the cosigners. It does so at every start, except in a fenced epoch, since it cannot tell an old directory, or one that was too full for its floor, from a sound one. A first version spared a follower whose floor was just the upstreams' checkpoint, but a follower and a replica that are restored from one snapshot look like that.

**Test.** `TestAFollowerWithANewOrOldDirectoryDoesNotPassOverTheWitnessesLastRound`.

**Cost.** It [can wait](restarted-follower-waits-after-a-kill-in-mid-round.md) after the leader has died in mid-round, while the mirrors are down too.

**With no quorum of witnesses in reach,** such a follower still answered from its upstreams. One with no floor now waits for the witnesses or for every mirror (`TestAFollowerWithoutItsFloorWaitsForTheWitnesses`). A new follower pays for that: `TestKnownIssueANewFollowerAnswersNothingWhileAnEscrowedRoundIsInDoubt`. One that hears no cosigner gives no RDAP or WHOIS (`TestAFollowerThatHearsNoCosignerGivesNoRDAPOrWHOIS`).

**Still open.** An old directory [looks like a sound one](../reads-at-a-start.md#what-nobody-can-tell), and gives proven answers: `TestKnownIssueAFollowerWithAnOldDirectoryGoesBackWhileNoCosignerAnswers`.
