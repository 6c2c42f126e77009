# `recover --member-key` could not be run again after a kill

**Found by** a model acting as tester of recoveries, with random kills. 0.13.0 shows it too.

**How it showed.** The run was killed between writing the record and enclosing the order. Or an audit ran while the record waited, and a member's key came after that. Every run then exited 1, with writes stopped, and advised a command that is refused.

**Cause.** With a drafted record, a run went straight to waiting for signatures. The order needs that record's state, which was sought only in the saved progress.

**Fix.** If the order needs the state and the directory lacks it, `recover` replays the log under the record, as it does while it waits.

**Cost.** One replay, in that case only.

**Test.** `TestAMembersKeyCanBeAddedToADraftWhoseStateIsGone`.
