# One ID, other signatures

A change's ID does not cover its signatures, and no change is logged twice. So a submission can meet a logged copy that others signed.

| The logged copy | The outcome |
|---|---|
| Is proven to have had enough authority by itself | Saved, at that index. A second clerk, or a third manager of two, changes nothing. |
| Is no order, and the submission is one | It is another change, and is judged and logged like any order. |
| Is no order, and the submission was one before an upkeep or a recovery | Saved at the order's own index if it was logged. Otherwise refused, as `not-an-order`. |
| Lacks a signature that it may need | The client returns the receipt with an `UndersignedError`, and commands exit 4. |

The last was "unknown", as was the first. But sending a change again cannot alter the log's copy, so "unknown" never ended. A copy is judged by
the contacts just before it, which the client works out from the whole log, if that is short enough to read:
see [the bug](bugs/submit-succeeds-without-a-needed-signature.md) of judging by the state, and then by histories.

**Logging the order too was at first rejected,** for fear that receipts, history, withdrawals and verdicts rely on one entry for an ID. They go by index, and must cope with an intruder's repeats anyway.
Only the leader's search for a change that is sent again relied on it. One cost remains: a `void` of the contact's copy also takes the order.

**Rejected: a mark in the signed body that only trustees may sign.** It is the only way to keep one entry for an ID,
since the leader cannot tell a copy of an order from a contact's own draft. The drafter cannot set it unasked: a draft with no key is also how
members sign offline. The first trustee could set it when signing, but that changes the ID. Copies that were signed apart, by programs with
and without the mark, would then not merge, and a withdrawal would name the wrong ID. It needs a version of the change format.
