# Replicas of 0.4.0 served an epoch of version 4 by the rules of version 3

**Found by** a model acting as tester of version 4 of the rules, which caused it. It was never released.

**How it showed.** A recovery names the newest rules. Replicas that had not been upgraded took its seed, and one `record delete` gave a cosigned false seal.

**Cause.** Only a replay checked the version of the rules. An upkeep asks the replicas first, but a recovery and a founding cannot.

**Fix.** A state under version 4 is written with a new first line, which 0.4.0 refuses. This release refuses a state under rules that it does not know, so the next version needs no such step.

Replicas of 0.4.0 do not exit on such a seed, as the find's script expects. They stay "catching up", and answer and sign nothing, so the script no longer sets its case up.

**Test.** `TestAStateIsUnreadableToAReleaseThatDoesNotKnowItsRules` in `state`.
