# Keys at hand signed an earlier release's draft, though it revived a forgery

**Found by** a model acting as tester of [the fix for revived forgeries](ruling-revives-a-proven-forgery.md).

**How it showed.** `recover` resumed a draft of 0.5.0 with the trustees' keys at hand, and was not refused.

**Cause.** A drafted record is left to each trustee's check, and keys at hand sign without one.

**Fix.** A draft notes that its audit looked for revivals. An unsigned one that lacks the note, and voids anything, is drafted again before keys at hand sign it. One that a trustee has signed stays, and `trustee check` shows what it revives.

**Test.** `TestKeysAtHandDoNotSignARevivalThatAnEarlierReleaseDrafted` in `internal/recovery`. It strips the note from a new draft, and does not run 0.5.0.
