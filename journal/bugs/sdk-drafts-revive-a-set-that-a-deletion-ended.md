# Drafts revived a set that a record's deletion had ended

**Found by** a model acting as tester of clients, with a fuzzer.

**How it showed.** Under version 6, a set was signed and its AS number's record deleted. Both fell, the recovery adopted version 7, and the drafts brought the set back.

**Cause.** That deletion names no set, and its own draft no longer ends one.

**Fix.** An innocent change from before the adoption withdraws the drafts of the edits whose fields it removed (`setOffers.endWith`).

**Test.** `TestNoDraftRevivesASetThatARecordsDeletionEnded`.

**Left, by reading.** A set that the recovered state has gets no draft that ends it.
