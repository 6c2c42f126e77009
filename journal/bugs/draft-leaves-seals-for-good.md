# A draft that is tried once leaves a closed epoch's seals to a scan

**Found by** a model acting as tester of the further fixes to seals. It is open.

**How it showed.** A plain audit tried a draft that voids a change of epoch 1, and recorded `left`. Later plain audits there, with no draft, never checked those seals. They say so, and `--scan` checks them.

**Cause.** `checkToRecovery` saves `Left` also when the ruling is not certified.

**Attempt.** There was none, and there is no proof that it cannot be fixed. Stopping at that place would keep an audit under the draft from the seals of later epochs.

**Test.** `TestKnownIssueADraftLeavesAClosedEpochsSealsToAScan` in `internal/recovery`.
