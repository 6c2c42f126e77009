# A member's own route or set failed the nightly run

**Found by** a model acting as tester of the fixes to `reconcile` and `record sync`.

**How it showed.** The founding left routes and sets out. Once a member had published its own, every run exited 2, or 4 with a false alarm.

**Cause.** They were taken for what the registry had kept of the objects that are left out. Commit 3a13425d brought this, and no release had it.

**Fix.** Nothing is kept for a holder that signs for itself, since no run changes its records.

**Test.** `TestAMembersOwnRoutingIsNotKeptForAClassThatIsLeftOut`.

**Cost.** None.
