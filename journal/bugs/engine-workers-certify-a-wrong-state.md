# A recovery on workers certified a wrong state from an honest log

**Found by** a model acting as tester of the rules and the replay.

**How it showed.** Under version 6 of the rules a holder edited an AS set and then replaced it. `recover --worker` exited 0 with a state that still had the edit, in another slot. `verify --log` on one machine called the certificate wrong, and every later audit called the new epoch's seals false.

**Cause.** A worker's shard had [placeholders](../shuffle.md#what-to-send) for long values, on the assumption that no rule reads one. Version 6 compares and hashes the values of AS sets. Under version 5, the remarks on displaced edits kept the placeholders. Saved progress named no version of the program, so the wrong state would have outlived a fix.

**Fix.** There are no placeholders: shards get every value. Two rules had broken the assumption before ([joining pieces](workers-void-a-change-for-unjoined-pieces.md), and comparing facts), and each got a special case.
A third case, with a guard that fails on any read of a placeholder, was rejected: a value is a slice of bytes, so no guard sees every read. The removal takes about 450 lines with it.

A saved replay now carries `replay.Logic`. One of another version is read to explain old findings, and no replay builds on it. That replaces four flags, each for an earlier omission. The seals that an earlier release checked are checked again.

**Test.** `TestEveryPathAgreesOnEveryHistoryUnderEveryVersion` takes five generators through every path under each version of the rules. On the old code 7 of its histories failed, under versions 5 and 6. `TestAWrongStateThatAnEarlierReleaseSavedIsNotBuiltOn` was seen failing too.

**Cost.** Workers send 61 bytes for each change in place of 33. That was [measured earlier](../shuffle.md#each-step) as a tenth of a replay on 5 workers, and nothing clear on 16 or 32. It was not timed again. Their protocol is version 9.
The first audit, check or export in an earlier release's directory replays the whole log. Such progress no longer stands in for lost entries, so a recovery that gives those up asks for a decision on each later change.
