# A follower with a damaged epoch record served an older checkpoint than before

**Found by** a model that tried the leads of 0.14.0.

**How it showed.** It served 2:11, and after a crash that damaged the record of epoch 2, 2:9. With an older state on disk, it served the state from before a recovery.

**Cause.** It dropped the note in `shown` if it could not verify it, and then overwrote it.

**Fix.** The note's number is the floor, verified or not, since a false floor only delays answers. The note is verified again once the record has come. A search for other ways back gave three more changes:

- An alarm lets a follower answer below its floor only within the floor's epoch, since a later epoch may follow a recovery.
- A follower that lost its state in an alarm took its last true seal from the cosigners, who keep only some. It now also tries the one that it stored.
- A true seal that was found ahead of the replay raises the floor too.

**Test.** `TestAFollowerThatIsKilledAfterARecoveryDoesNotServeWhatWasVoided` and `TestAFollowerThatIsKilledInAnAlarmKeepsItsLastTrueSeal` each gained a damaged directory, and were seen failing. The last of the three changes was found by reading, and has no test.
