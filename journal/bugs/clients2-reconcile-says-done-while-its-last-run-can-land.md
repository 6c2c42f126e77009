# `reconcile` exited 0 while its last run's false route could still arrive

**Found by** a model acting as tester, as `clients2-reconcile-says-done-while-its-last-run-can-land`.

**How it showed.** A run with a false route exited 3, its request held up. The run on the corrected dump found nothing to do, and exited 0. Then the request arrived.

**Cause.** Nothing was remembered between runs.

**Fix.** Each request is noted in the client's memory. The next run asks the rules, on the state that it has replayed, which noted changes they would still admit. It forgets the others, and exits 3 while one remains that its own dump does not call for.

**Test.** `TestReconcilingIsNotDoneWhileAnEarlierRequestCanStillArrive`.

**Not chosen.** `record sync` sends such changes again, and then corrects them. Here that would put the false route in force, or publish a value that the corrected dump has withdrawn, although the request was most likely lost. A note also has no groups, so a sale could be parted from its routes.

**Cost.** One synced file for each request. If the request was lost, and the dump has withdrawn a change in it, each run does its work but exits 3. That lasts until a later write bars the change, or it lapses, or the operator removes the note that the error names.
