# A sync with a second key failed if a late edit landed first

**Found by** a model acting as tester of the fixes to the clients.

**How it showed.** An earlier run's edit was saved between a sync's reading and its marker. With the same key the run succeeded, as the docs say. With another it exited 2.

**Cause.** The leader refuses an edit over another key's unseen write. The marker was not sent again, so other late edits could still land too.

**Fix.** A marker that is turned down after its record was written is drafted again at the new head, up to three times in all.

**Test.** `TestALateEditThatLandsFirstFailsNoSyncWithAnotherKey`.

The tester also found seven mutants of `client/assign` that no test noticed. Each now fails a test in `marker_test.go` or `restore_test.go`,
and the random test decides by itself which files must be refused.
