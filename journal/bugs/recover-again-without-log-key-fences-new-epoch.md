# The same `recover`, run without its `log.key`, fenced the recovered registry

**Found by** a model acting as tester of the fixes to recovery and upkeep.

**How it showed.** After the keys had been handed over, the same command made new ones, and recovered again.

**Cause.** A missing log key was made anew, and another log key means another incident.

**Fix.** `log.pub` stays in the directory, and the command refuses if the key has left. A directory of 0.4.0 is known by its operator's or first replica's key. One that was emptied cannot be told from a new one.

**Test.** `TestTheSameCommandWithoutItsLogKeyStartsNoOtherRecovery`.
