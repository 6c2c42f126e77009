# The next step of `rule` voided a change that the trustees had excepted

**Found by** a model acting as tester of 0.14.0.

**How it showed.** An accepted dispute disowned a change, and the trustees spared it with `--except`. They repeated `rule` with the same `--accept`, and it voided the change with status 0. A further `--except` exited 0 and spared nothing. A start that they had moved later was moved back in the same way.

**Cause.** Each step worked out a dispute's voids afresh, and a draft could hold opposite decisions on one entry.

**Fix.** A ruling has [one decision for each entry](../one-decision-for-each-entry.md), and no dispute reverses one.

**Test.** `TestTheNextStepUndoesNoException`, `TestTheNextStepUndoesNoLaterStart` and `TestARuleThatIsRunAgainGivesTheSameRuling`, all seen failing.
