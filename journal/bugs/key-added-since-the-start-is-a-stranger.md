# A running `watch` takes a key that was added since its start for a stranger's

**Found by** a model acting as tester of the further fixes to `watch`.

**Promise.** M30. Medium. 0.6.0 does not have it.

**How it showed.** The holder added a key while its watch ran. After a recovery, a record that this key signed was flagged, if the verdicts were late or the whole log took over 10 s.

**Cause.** Only a key in the registry's list at the start was waited for, or counted while verdicts lacked. That list was never renewed.

**Fix.** The watch also keeps the contacts that its own later steps lead to. A change by one of those waits for the log. While verdicts lack it is not flagged, unless it is a transfer, or the ruling names one of those steps or their signers.
To ask the registry for a new list would not do, since the replicas are what is missing.

**Tests.** `TestAKeyAddedSinceTheStartCountsWhileVerdictsAreLateUnlessTheRulingNamesItsSource` and `TestAChangeByAKeyAddedSinceTheStartWaitsForTheWholeLog`.
