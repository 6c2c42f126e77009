# WHOIS said "no entries found" for a range that had a piece of a record in it

**Found by** a model acting as tester of the clients.

**How it showed.** After `record edit 10.0.1.0/24 --at 10.0.1.128/28`, `-x` showed the piece. `-M` and `-m` of `10.0.1.128/25` found nothing, and the answers verified.

**Cause.** Objects are pieces, but the state lists a record inside a range only if a whole extent is.

**Fix.** In wording 4, a list also asks what covers the range's two ends, and takes the pieces of those records that lie inside. That costs two more proofs a page.

**A fix that failed.** Under a record of 1 MiB those proofs filled a page of `-m` before its first step, so its pages never ended. A page now always takes a step, and ends between two names once it is full.

**Not changed.** The tester also wanted a small piece ranked ahead of a larger assignment, by default and in `-L`, and that part of the script still fails. The rules rank by extent. By pieces, two edits of an outer record would leave an
unedited piece between them that hides the customer's assignment there, and WHOIS would disagree with `lookup`. The guide now gives the order.

**Test.** `TestAPieceIsListedThoughItsRecordReachesOutOfTheRange`, `TestEveryObjectInsideARangeIsListedOnce`, `TestListsUnderAHugeRecordComeToAnEnd`.

The ranking is still open: `TestKnownIssueWhoisRanksASmallPieceBehindALargerAssignment`. `TestWhoisRanksAPieceAsALookupDoes` holds WHOIS to the same order as a lookup, whichever that is. `-L` shows the piece.

**An attempt at it.** 465b6bd7 sorted the covering objects by their own size, in the newest wording, and that test passed. It was reverted, since it is worse than the bug. After two edits at the ends of an outer record, an address in a customer's assignment gave the outer record's untouched middle. `TestEditsOfAnOuterRecordDoNotHideACustomersAssignment` shows that. The two cases have the same shape, a piece inside a larger assignment. To go by which was written last was not tried: any later edit of either record would turn the answer round.
