# A sync misses a bundle that is on its way

**Found by** a model tester, as `members3-sync-misses-a-bundle-on-its-way`.

**How it showed.** A bundle that edited one assignment and created another exited 3, since its request was held up. `record sync --prune` from the same memory said that all matched, and exited 0. The request then arrived, and both changes were saved. The same edit, sent alone, is settled and undone by the sync. With paused witnesses, a sync also mixed its fields with those of a creation in a bundle.

**Cause.** client/assign/unsettled.go reads single notes and its own batches, but no `.bundle` note.

**Caused by a fix?** No. 0.18.0 does the same, and 7a3dfc0b was incomplete.

**Fix.** The sync stops with status 3 at such a change, and never sends it, since only the bundle's file has its order and its checks. Submitting the bundle again, or `--afresh`, ends that.

**Test.** `TestASyncWaitsForABundleOnItsWay`.
