# Before version 5 of the rules, no audit listed a change that lacked keys

**Found by** the model that [made such changes irregular](unapproved-fact-is-not-listed.md) under version 5, and left the rest as a known issue.

**How it showed.** Under version 4, the log key and one edit key renamed a holder, or got round its demand for two keys. No audit listed the entry, even after an upkeep.

**Cause.** A replay counted keys only where too few make a change irregular.

**Fix.** It counts them under every version. Before version 5 it lists the change under `review`, with `lacks_keys`, and prints the newest five.

**What cannot be had.** An alarm. Leaders up to 0.8.0 admitted these very entries, and the log does not say which release led. As irregular changes they would also alter what a certified `void_irregular` takes.
A false claim in an assignment, and a sale with too few of the registrar's keys, are still listed only from version 5.

**Cost.** Honest changes of early releases are listed too. Under old rules, an edit of a holding's facts leaves the quick path. `replay.Logic` is now 3, so each directory's first audit starts afresh. The indexes of a ruling's dates are kept across that.

**Test.** `TestAnAuditListsAnUnapprovedNameOfOldRules`, which replaces the known issue's test and was not run on the old code, and `TestAnUpgradeKeepsTheIndexOfADate`.
`TestAChangeWithTooFewKeysIsIrregularOnlyUnderTheNewestRules` asked for no remark under version 4, and now asks for exactly these, none of them irregular.
