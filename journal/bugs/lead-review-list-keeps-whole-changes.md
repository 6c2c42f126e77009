# Valid changes by a registrar's key cost an audit four times their size in memory

**Found by** a model following up earlier testers' leads.

**How it showed.** 24,000 changes of 31 KiB made an audit take 4.8 GiB, and write 730 MiB of findings.

**Cause.** The list for review was bounded by count alone.

**Fix.** The findings keep only what also fits in 32 MiB. `reviewable` still counts them all, and `explain key:` lists them all.

The find's script, whose bound is 3,584 MiB, then still failed on 32 cores, with 3,909 to 4,956 MiB. That had a second cause. The replay admits a chunk before it knows its size, so each core decoded one of the intruder's, and the budget for chunks in flight went by the cores too.

A scanner now asks for room as its chunk grows, and before it calls a reader. What chunks take beyond 12 MiB shares 512 MiB on any machine, and only the oldest three may pass that. The budget for ordinary chunks stops growing at 2.5 GiB. The script takes about 3,050 MiB on 32 cores, 2,660 on 64 and 2,050 on 10. What still goes by the cores is the stored bytes that are read ahead, at up to 18 MiB a chunk.

Making every large chunk wait for its turn was rejected: a registry with long fields would be replayed on one core. The cost is that only about seven chunks at once come through readers, which serve damaged and partial chunks.

The list for review has since [moved to disk](review-list-and-upkeep-documents.md).

**Test.** `TestMoreCoresHoldNoMoreOfAnIntrudersLargeChunks` in `internal/replay`, and `TestLaterActionsOfTheRegistrarPushNoTheftOutOfReview` in `internal/audit`.
