# Three ordinary edits by a new member raised an alarm

**Found by** a model acting as tester of the replay and the rules.

**How it showed.** While its first allocation was being signed, a member set a country, removed it, and removed another field. Honest replicas saved all four changes. The audit listed a `false-claim`, and the monitor exited.

**Cause.** The second removal frees the row by which admission knows that the country was touched. The audit listed every country chosen since the transfer was drafted, even if none was left.

**Fix.** A transfer exposes no choice of a holder that has no country then, since the numbers get none. If it has one, its row is there, and admission refuses the transfer. Refusing more at admission would have left the alarm in logs that have such edits already.

**Test.** `TestACountryThatWasRemovedBeforeTheFirstTransferIsNoFalseClaim`.

**Cost.** None.
