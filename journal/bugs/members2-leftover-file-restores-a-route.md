# An old RPSL file beside the new one brought a withdrawn route back

**Found by** a model tester of the fixes after release 0.18.0, as `members2-leftover-file-restores-a-route`.

**How it showed.** `routes-*.db` matched an earlier download too. `reconcile` exited 0, and a withdrawn route was in the feeds again.

**Cause.** Files of one class were compared with the last ones only if those were as many. Otherwise the class passed by its newest file. No fix caused the bug, but [6f08c6ae](../what-a-run-was-given.md) was incomplete.

**Fix.** A run stops if a class comes in several files that cannot be paired with the last ones, by number and source. It does so even if it would change nothing, since a leftover file hides withdrawals. With `--accept-loss newer-rows`, the registry keeps the new arrangement.

Two other rules were weighed, and not built. To pass a file whose date is known or new would pass yesterday's download, the likeliest leftover. To stop at an object that two files share would stop dumps that overlap by design, every day.

**Cost.** One stop when a dump is split in a new way. A registry from 0.18.0 or earlier that has several files of a class stops once too. A founding has nothing to compare with, and still merges all that it is given.

**Test.** `TestALeftoverFileKeepsNoRouteAlive` and `TestADumpThatIsSplitAnewIsAskedAboutOnce`.
