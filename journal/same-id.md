# One ID, other signatures

A change's ID does not cover its signatures, and no change is logged twice. So a submission can meet a logged copy that others signed.

| The logged copy | The outcome |
|---|---|
| Is proven to have had enough authority by itself | Saved, at that index. A second clerk, or a third manager of two, changes nothing. |
| Is no order, and the submission is one | It is another change, and is judged and logged like any order. |
| Is no order, and the submission was one before an upkeep or a recovery | Saved at the order's own index if it was logged. Otherwise refused, as `not-an-order`. |
| Is proven to lack a signature that it needs | The client returns the receipt with an `UndersignedError`, and commands exit 4. |
| Is not judged yet, since the log is not read that far | Unknown. The next submission reads on. |

The first and the fourth were once "unknown" for ever, since sending a change again cannot alter the log's copy. A copy is judged by
the contacts just before it, which the client works out from the whole log:
see [the bug](bugs/submit-succeeds-without-a-needed-signature.md) of judging by the state, and then by histories.

**No client can read less.** Take a log in which the copy's signer is a contact, and an entry after its addition that the client does not read. A second log has that key's removal there,
with every seal unchanged, which a leader with the log key can get cosigned. The client sees the same entries and state in both, and hashes that it cannot tell apart without the entry. The copy is sound in one
and unauthorized in the other. Witnesses and mirrors sign hashes and know no contacts, and the trustees sign a state only at a recovery.

**Logging the order too was at first rejected,** for fear that receipts, history, withdrawals and verdicts rely on one entry for an ID. They go by index, and must cope with an intruder's repeats anyway.
Only the leader's search for a change that is sent again relied on it. One cost remains: a `void` of the contact's copy also takes the order.

**Rejected: a mark in the signed body that only trustees may sign.** It is the only way to keep one entry for an ID,
since the leader cannot tell a copy of an order from a contact's own draft. The drafter cannot set it unasked: a draft with no key is also how
members sign offline. The first trustee could set it when signing, but that changes the ID. Copies that were signed apart, by programs with
and without the mark, would then not merge, and a withdrawal would name the wrong ID. It needs a version of the change format.
