# A follower that had lost its directory answered at an older checkpoint

**Found by** a model tester of release 0.17.0, as `core-wiped-follower-goes-back`.

**How it showed.** It had answered at size 9. On an empty disk, with the mirrors down and one replica a round behind, it answered at 7.

**Cause.** Its floor was lost with the directory, and it waited only for rounds that the witnesses had gone beyond.

**Fix.** Until it has first been current, it also waits for the witnesses' last round, unless so many mirrors lack that one that it has no quorum. Meanwhile it tries to put that round together from the cosigners. It does so at every start, except in a fenced epoch, since it cannot tell an old directory, or one that was too full for its floor, from a sound one. A first version spared a follower whose floor was just the upstreams' checkpoint, but a follower and a replica that are restored from one snapshot look like that.

**Test.** `TestAFollowerWithANewOrOldDirectoryDoesNotPassOverTheWitnessesLastRound`.

**Cost.** A follower that starts after the leader has died in mid-round, while the mirrors are down too, answers nothing until a mirror or a leader is back.

**Still open.** If no quorum of witnesses is in reach either, such a follower answers from its upstreams, with a `problem`. To wait would silence every follower that restarts while the witnesses are down. `TestKnownIssueAFollowerWithoutItsFloorWaitsForTheWitnesses` shows it.
