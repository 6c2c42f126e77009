# `explain ID` denied that a change in `review.jsonl` was under review

**Found by** a model acting as tester of the operator's tools.

**How it showed.** After 101,000 actions of the registrar, `explain` knew the first by its index, and not by its ID.

**Cause.** Only the search by index had learnt of the file that holds what the findings have no room for.

**Fix.** The search by ID reads that file too.

**Test.** `TestLaterActionsOfTheRegistrarPushNoTheftOutOfReview` in `internal/audit`.
