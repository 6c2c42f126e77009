# Trustees' signatures counted as an order for a holder that had refused them

**Found by** a model acting as tester of disks and files.

**How it showed.** A sale between two such holders passed a pause, and `history` called it an order. `watch` took a key that only the trustees
had added for a contact, and did not flag what it signed.

**Cause.** `signers.Order` counted trustees, and its callers took that for the rules' test.

**Fix.** It is named `signers.Quorum`. The pause asks `rules.IsOrder`. `watch` follows the holder's choice. `Client.History` looks up the
parties of each entry that a quorum signed, which costs a lookup for each such holder. A saved history has no lookups,
so `verify` says only that a quorum signed.

**Test.** `TestTrusteesSignaturesPassAPauseOnlyAsAnOrder`, `TestTrusteesAddNoContactToAHolderThatRefusedThem`,
`TestChangeOfAHolderThatRefusedLastResortIsNoOrder`.
