# On workers, `--irregular void` took an AS set back to an older list

**Found by** a model acting as tester of the rules and the replay.

**How it showed.** A member added 700 members to a set and folded them in, six times. `recover --worker --irregular void` listed three saved changes as `too-large`, voided them and exited 0.

**Cause.** With placeholders for values, a shard kept each edit that a replacement ended, so the record grew past its limit.

**Fix, test and cost** are those of [the wrong state](engine-workers-certify-a-wrong-state.md). What a recovery has voided stays so, and its holder must sign it again.
