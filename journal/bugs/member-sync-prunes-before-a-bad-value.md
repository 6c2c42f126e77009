# `record sync --prune` deleted assignments whose replacement was then refused

**Found by** a model acting as tester of the members' commands.

**How it showed.** A row joined two assignments, and had a `reverse-ns` or over 32 KiB of fields. Both were deleted, and the row was refused.

**Cause.** The plan did not make admission's checks of routing fields and of size. It also pruned beneath a restoration that it knew would fail, and beneath a row that a hold covers in part.

**Fix.** The plan calls those checks of the leader's, and fails before anything is sent. A deletion that makes way for a refused or held row is not sent.

**Test.** `TestPruningWaitsForAValueThatTheLeaderTakes`, `TestPruningSparesWhatARefusedRestorationWasToReplace` and `TestPruningSparesWhatAHeldRowWasToReplace`.

**Cost.** One request for the status, if a plan both deletes and creates.

**Still open.** Deletions still go first. A refusal that the plan cannot foresee, such as a new hold or the limit on records around one number, leaves the row without a record until a later run.
