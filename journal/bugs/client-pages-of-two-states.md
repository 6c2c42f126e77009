# `lookup --all` printed a mixture of two states as proven at one checkpoint

**Found by** a model acting as tester of the clients.

**How it showed.** With a change saved between two pages, one query gave 1,001 records and then 1,000 at the same checkpoint. Another listed a block under both its seller and its buyer.

**Cause.** `LookupAll` appended the pages and kept the last one's head.

**Fix.** It starts again when the state changes between pages. A busy registry changes in every round, so from the third try it joins the pages and sets `Span`, and `lookup` then
names both checkpoints and does not say "Proven at checkpoint". It never joins pages across a recovery, or holdings that overlap, and gives up after six tries.
`SoleHolder` sets `Span` too, and `Records` fails across a recovery. Letting a request name an earlier checkpoint would give one state always, but replicas would have to keep old states for any reader.

On a busy registry it costs up to two tries more, each as far as the first change.

**Test.** `TestJoinedPagesAreTheStateOfTheirCheckpoint`, `TestPagesOfABusyRegistryNameTheirCheckpoints`, `TestPagesAreNeverJoinedIntoOverlappingHoldingsOrAcrossARecovery`.
