# `reconcile` took an old RPSL dump, and brought an ended route back

**Found by** a model that compared 0.14.0 with other routing registries.

**How it showed.** A dump whose `last-modified` was two years older was applied with status 0. The present route ended, and the former origin was in the feed again.

**Cause.** Only a delegated file's header was compared with the registry.

**Fix.** An RPSL file is as new as its newest object. The founding and each run keep that date, and a count of the older objects, [in a holder that stands for the old database](../the-age-of-a-dump.md).

**Tests.** `TestAnOldDumpBringsNothingBack` and `TestAnOldDumpBringsNoRouteBackAfterTheFoundingOrTheCustodiansRun`, seen failing.

**Cost.** One more change in a run. A dump whose only difference is the deletion of its newest object needs `--accept-loss newer-rows`, since an old dump has those very bytes.

**Left.** A file with no dates cannot be checked, nor one whose extra objects are as new as all that the registry has followed.
