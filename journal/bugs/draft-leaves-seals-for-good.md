# A draft that was tried once left a closed epoch's seals to a scan

**Found by** a model acting as tester of the further fixes to seals.

**How it showed.** A plain audit tried a draft that voids a change of epoch 1, and recorded `left`. Later plain audits there, with no draft, never checked those seals. They said so, and `--scan` checked them.

**Cause.** `checkToRecovery` saves `Left` also when the ruling is not certified, and only a scan went back to what was left.

**Fix.** A plain audit goes back to a stretch that no ruling reaches any more, if it is as short as those that it always checks. Not to save `Left` under a draft
would have kept an audit under that draft from the seals of later epochs.

**Test.** `TestAWithdrawnDraftLeavesNoClosedEpochsSealsToAScan` in `internal/recovery`.
