# A follower that was killed just after a recovery raised the old alarm, and served the voided state

**Found by** a model acting as checker of the promises, in [a run with 40 witnesses](../promise-checks-0.13.md#the-two-false-alarms). The model that fixed it showed the wrong answer.

**How it showed.** Killed within 30 s of a recovery, a follower raised the settled alarm again. With its upstreams away it also answered, from before the recovery: a block that the ruling had taken from a thief was the thief's again. That lasted until it had replayed across the recovery, which takes the whole log if valid changes were voided, and needs an upstream after a loss of power.

**Cause.** The state is stored every 30 s, and `resume` judged the stored alarms by that state's chain. Under an alarm, `keepCurrent` ignored the last checkpoint that was served.

**Fix.** If the last served checkpoint lies past a recovery, the stored state is only where the replay begins, and raises no alarm. An alarm lifts the floor only if the floor lies past it. That also covers a kill between storing an alarm and storing the last true seal. By reading, the replay could then take the sealed position back behind one that the cosigners had supplied; it no longer can, and no test shows that.

Saving the state at each recovery was not chosen. A failed save, or a directory of 0.13.0, would still have needed this fix.

**The converse, refuted.** A kill forgets no alarm. An irregular change's is not read back, but the follower answers nothing until it has replayed to its floor, which raises it again.

**Tests.** `TestAFollowerThatIsKilledAfterARecoveryDoesNotServeWhatWasVoided`, `TestAnAlarmDoesNotLetAFollowerAnswerBelowWhatItServed`, and the seeded `TestAFollowerNeverGoesBackNorTrailsInSilenceNorKeepsASettledAlarm`. All three failed before, the last in its robbery.

**Cost.** Such a follower answers 503 until it has crossed the recovery again.
