# Giving up the entry that removed a key makes that key's forgery valid (open)

**Found by** a model acting as tester of [the fix for revived forgeries](ruling-revives-a-proven-forgery.md).

**How it showed.** A key's removal is in no source, and a ruling gives it up. A later change that the removed key signed then stands, and nothing lists it.

**Cause.** Revived forgeries are found by replaying without the ruling, and no replay can have a lost entry.

**Why it is open.** From the log alone it cannot be told: the same entries are left if the lost one was harmless and the later change honest. An audit's progress from before the loss has the verdict, if there is one, and could be compared. No fix was tried.

**Test.** `TestKnownIssueGivingUpAKeysRemovalRevivesItsForgery` in `internal/recovery` is expected to fail.
