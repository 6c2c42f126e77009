# A seller's draft gets the buyer's refused (open)

**Found by** a model acting as tester of the changes to notices, with a fuzzer. 0.12.0 shows it too.

**How it shows.** A set's edit, the sale of its AS number and the buyer's edit all fall. After the first two drafts, the third is refused as a conflict. The same goes for an assignment that a sale kept.

**Cause.** All drafts have one `seen`, so the buyer's has not seen the seller's, which another key signed.

**Not attempted,** for lack of time. Dropping the seller's draft would lose its edit if the sale is not made again.

**Test.** `TestKnownIssueASellersDraftGetsTheBuyersRefused`.
