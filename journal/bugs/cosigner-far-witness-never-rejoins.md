# A far witness that restarted cosigned nothing while members kept writing

**Found by** a model acting as tester of the cosigners.

**How it showed.** A witness 300 ms away was still at its old size after 390 saved updates.

**Cause.** `hurry` abandoned its call 50 ms into each next round, which closed the connection and forgot its size.

**Fix.** A witness that has answered within its try is not abandoned. One whose last try was abandoned is spared until the round has lacked
witnesses for 500 ms. Sparing it altogether would let a lost call hold a round for 5 s.

**Test.** `TestFarWitnessCatchesUpThoughRoundsNeverPause`.
