# A hold replaced holders' ids for good

**Found by** a model acting as tester of [an earlier fix](organisation-key-proven-absent.md).

**How it showed.** Under a hold on their numbers, `reconcile` renamed holders to their new organisations, and the rows that were to keep their ids were refused. Later runs took the true ids for fresh ones.

**Cause.** 93481d0c made a later key the handle.

**Fix,** in 0.13.0. That part was reverted. `TestIDsOutlastOrganisationsThatComeUnderAHold` was seen failing.
