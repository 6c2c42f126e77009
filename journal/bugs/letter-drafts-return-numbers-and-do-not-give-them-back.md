# A notice's drafts returned numbers, and did not give them back

**Found by** a model acting as tester of the changes to notices, histories and lookups. No release has it.

**How it showed.** Two blocks were returned, allocated again as one, and one was routed. Only the return of the other was drafted, so signing the drafts left it in the pool.

**Cause.** The fix in f1970728 withheld each transfer alone, and kept the earlier drafts that it had undone.

**Fix.** A withheld transfer also withholds the earlier transfers of its numbers, and the earlier writes that it ended (`notices/transfers.go`). The drafts are tried again until no more are withheld.

**Test.** `TestANoticesDraftsGiveAwayNoNumbersThatCameBack`.

**Cost.** The fallen changes are then read two or three times, and at most eight. A longer chain of partly overlapping transfers is not followed to its end.

**Still open.** An assignment that a withheld transfer had dropped stays, and can get a later transfer's draft refused until its holder deletes it
(`TestKnownIssueATransferWithNoDraftHoldsUpALaterOne`). A notice has no way to draft that deletion. It is untried. Leaving the later draft out would not help, since the same transfer is refused when it is made afresh.
