# Two kinds of revived change were missing from the list of untried ones

**Found by** a model that read the list's code against all that a change's outcome depends on.

**How it showed.** In Go tests, with the replay without the ruling given up:

- Two holders shared a record. A ruling voided an order on one's part, and an older order on the other's, which that had kept out, took effect unlisted. This needed a flood too, after which records are not kept by name.
- A holder had over 32 KiB of fields. A stolen trustee's key and a contact had signed an edit, which stood under the ruling but was no longer an order. An edit that its rank had kept out took effect unlisted.

**Cause.** Version 5 of the rules made all holders' orders on one record compete, and the doubts still went by holder. And only an edit that fell was taken to leave another stamp.

**Fix.** Once an order on a record is in doubt and its name is not kept, every later order on a record is. An edit that a stolen trustee's key signed counts as a fallen one does.

**Test.** `TestAnOrderThatAnotherHoldersOrderKeptOutIsInDoubt` and `TestAnEditThatAStolenTrusteesRankKeptOutIsInDoubt` in `internal/replay`.
