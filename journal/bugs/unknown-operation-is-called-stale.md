# `watch` called an operation that the rules lack stale

**How it showed.** Under version 7, an intruder's put-contact raised the alarm with the reason `stale-change`, which says that it was signed before a recovery.

**Cause.** One flag stood for three facts: the context, the date, and whether the rules have the operation.

**Fix.** The third has a reason of its own, `unknown-operation`. It says that the change has no effect, so there is nothing for a recovery to revise.

**Test.** `TestAPutContactUnderVersion7IsCalledUnknown`.
