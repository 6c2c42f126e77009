# explain said nothing of a revived forgery

**Found by** a model acting as tester of [the fix for revived forgeries](ruling-revives-a-proven-forgery.md).

**How it showed.** Of the very entry that a refusal named, `explain INDEX` said only that nothing in it was skipped.

**Cause.** It did not look in `revived`.

**Fix.** It says that the change stands only under the ruling, why it fails without it, and how to void it.

**Test.** `TestEveryToolShowsAForgeryThatARulingRevives` in `internal/e2e/sitting`.
