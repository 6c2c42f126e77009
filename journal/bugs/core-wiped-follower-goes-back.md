# A follower that had lost its directory answered at an older checkpoint

**Found by** a model tester of release 0.17.0, as `core-wiped-follower-goes-back`.

**How it showed.** It had answered at size 9. On an empty disk, with the mirrors down and one replica a round behind, it answered at 7.

**Cause.** Its floor was lost with the directory, and it waited only for rounds that the witnesses had gone beyond.

**Fix.** Until it has first been current, it also waits for the witnesses' last round, unless so many mirrors lack that one that it has no quorum. Meanwhile it tries to put that round together from the cosigners. The same holds for an old directory. It does not wait if its own floor is just the upstreams' newest checkpoint, or in a fenced epoch.

**Test.** `TestAFollowerWithANewOrOldDirectoryDoesNotPassOverTheWitnessesLastRound`.

**Cost.** A follower that starts after the leader has died in mid-round, while the mirrors are down too, answers nothing until a mirror or a leader is back.
