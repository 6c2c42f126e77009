# `watch` did not flag a route that one key had signed where its holder demands two

**Found by** a model that went through the irregular kinds, and asked of each what the victim's watch would do.

**How it showed.** With the log key and one edit key, an intruder routed a holder's prefix, deleted its routes, lifted its demand for two keys, or changed its name. The watch printed each as the holder's own daily work, and `--exec` was not run.

**Cause.** The filter knew what validity asks of a change's keys, and not what only the leader asks.

**Fix.** The filter follows the demand as it does the other thresholds, erring upwards, and a change that is sure to fall under it is `foreign` with too few keys. A key that such a change adds never counts.
The filter has no records, so it cannot tell whether a deletion ends a route, and marks that `confirm`. It has no list of the registrar's keys either, so every change to a fact is `confirm`.
To mark every routing change instead would have needed no new form of position, and would have paged every member for its daily work.

**Test.** `TestOneKeyDoesNotGetRoundADemandForTwoUnflagged` and the others in `client/watch/demand_test.go`.

**What remains.** A position without a demand takes the present one. The state has the stamp of the field's last write, which can show that the value is newer than the position, but not what the value was before.
Only the log before the position has that, and `watch` reads only forward. Taking "no demand" in that case would pass a route by one key if the demand went from two to three. So the watch keeps the present value, and a watch from entry 1 is exact.
