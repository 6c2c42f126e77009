# Before version 5, an unapproved change of facts raises no alarm (old logs only)

**Found by** a model that listed the known bugs from the manual and the journal. A test showed it before 0.14.0.

**How it shows.** Under version 4 the log key and a holder's key rename it. An audit lists that for `REVIEW`, and exits with status 0. Under version 5 it is irregular.

**Cause.** Honest leaders of that time logged such changes too, so the log does not tell them from an intruder's. This is the part of Q32 that [0.13.0 left](../old-rules-and-old-epochs.md).

**Untried.** An alarm would be false for every honest one. Whether the list also has a change that fell short of the registrar's threshold was not checked.

**Ended** for new entries in 0.15.0, when [such rules stopped taking changes](../old-ways.md).

**Test.** `TestAnAuditListsAnUnapprovedNameOfOldRules`.
