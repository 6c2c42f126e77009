# A restarted cosigner takes another record's opening as its floor

**Found by** a model acting as tester of the fixes to recovery.

**How it showed.** Two records were signed for epoch 2, and 3 of 8 witnesses cosigned the second one's opening. The quorum that held the first restarted, and then refused its own opening with 422. If the other opening was longer than the log, each witness that restarted while the registry served dropped out, and with a bare quorum one restart stopped writes. Release 0.4.0 does the same.

**Cause.** The floor counted the checkpoints of every status with the right epoch number. A status does not name its record.

**Fix.** A status counts only if the log's signature on its last checkpoint holds under the gate's record, whose digest is in the origin. Replicas and the monitor use the same floor. It costs one signature check for each distinct last checkpoint in a survey.

**Test.** `TestAnotherRecordsOpeningIsNoFloor`. `TestNineLiarsCannotSetTheFloor` had statuses with no log signature, which no cosigner sends. They are now signed, the liars' too.
