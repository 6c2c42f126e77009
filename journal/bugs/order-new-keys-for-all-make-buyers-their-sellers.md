# New keys for all organisations make buyers their sellers (open)

**Found by** a model acting as tester of [the fix for the buyer of a first row](shift-buyer-of-a-first-row-is-taken-for-its-seller.md), by reading. It then showed it on the real programs.

**How it shows.** Every holder has an organisation, and keeps its id. One dump gives all the organisations new keys. In it, three newcomers with no organisation each buy a row that keeps its date. `reconcile` exits 0. Each buyer gets its seller's identity and id, and the seller's other rows go to a new holder with an `ID-` id. 0.13.0 is right, so this is a regression.

**Cause.** Since `ebc720ce`, `oldIDsIn` lets no id stay on a row with another organisation. If none of the oldest holders stays, a few matches by rows count as fresh ids, and the buyers' rows are the only ones that match.

**Why it is open.** No time was left to test a repair. The fix was kept, since its bug takes only one sale. In about 1,900 random dumps the fix was right 23 times where its parent was wrong, and never the reverse.

**Avoid it.** Reconcile the new keys in a dump that has no sales.

**Test.** `TestKnownIssueNewKeysForAllMakeBuyersTheirSellers`, which passes without `ebc720ce`.

## In 0.15.0

The run [asks](../reconcile-asks-who-is-who.md): `TestNewKeysForAllDoNotMakeBuyersTheirSellers`.
