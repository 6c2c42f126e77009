# A seller's draft gets the buyer's refused (open for assignments)

**Found by** a model acting as tester of the changes to notices, with a fuzzer. 0.12.0 shows it too.

**How it shows.** A set's edit, the sale of its AS number and the buyer's edit all fall. After the first two drafts, the third is refused as a conflict. The same goes for an assignment that a sale kept.

**Cause.** All drafts have one `seen`, so the buyer's has not seen the seller's, which another key signed.

**Fix, for sets.** The leader sees no conflict with a write that a transfer has since ended. It never did for a record that a transfer dropped. `TestASellersDraftOfASetDoesNotGetTheBuyersRefused` was the known issue's test. Leaders before 0.14.0 still refuse.

**Open, for an assignment that the sale kept** (`TestKnownIssueASellersDraftGetsTheBuyersRefused`). No fix was built. There the seller's write is live, so the same exemption would let a buyer's early draft overwrite what it never saw: a lost update in place of a refusal.
A higher `seen` cannot be drafted, since nobody knows where the seller's draft will be logged. Dropping the seller's draft would lose its edit.
