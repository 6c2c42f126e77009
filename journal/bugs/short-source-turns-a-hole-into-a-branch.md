# A junk copy that ends in a damaged block turns that block's loss into the loss of the whole log after it

**Found by** a model acting as tester of the fixes to lost entries.

**How it shows.** The intruder leads, saves 66,001 entries with all witnesses, mirror0 and mirror1, and never gives the mirrors the full notes. mirror0 is rolled back, and mirror1's disk, a --source, has one bad block (2048 to 4095). A suspect backup of 3,010 junk entries is a --source too. `recover` says that the sources do not hold the history, and its only offer keeps 10 entries. Three checks pass. A control run (the backup has 1,010 entries) and release 0.6.0 give up only the block.
A variant needs no backup: mirror0 answers with the junk. The offer then drops the 66,001 saved entries and KEEPS the 3,000 unwitnessed ones (see one-mirror-forces-an-unwitnessed-sale).

**Cause.** `Evidence.Unlinked` (internal/audit/head/unlinked.go): any source's size in a hole makes every longer history count as unheld, unless a full note or two mirrors' answers go past it. The intruder can withhold both. "Give up no entry that may have been saved and that a source proves" added the sources' sizes, with no proof or signature. Nothing weighs what is dropped (a history with a quorum's note, many rounds on) against what is gained (nothing here).

**How bad.** The loss has no bound, and the refusal does not name the source that causes it. It takes the log key, one lying mirror and one damaged block at the other holder.

**Open.** It was found too late for a safe fix. Its script in `internal/e2e/known` is expected to fail. Idea: count in `Unlinked` only sizes that a mirror or a quorum signed, and name the source in the refusal.
