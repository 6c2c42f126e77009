# A holder's route or new record wiped the saved fields that a forgery had hidden

**Found by** a model acting as tester of routes. Release 0.9.0 listed it as a known issue. `record create` and `record sync` had it in earlier releases too.

**How it showed.** A forgery deleted a prefix's record, or moved the prefix away and back. Its holder ran `route add`. After the recovery the record had only that route, and had lost its name servers, other routes and description.
Removing what seemed the last route did the same, and so did a new page of an AS set at an address whose record was hidden.

**Cause.** These commands mean "write these fields". They signed a creation or a deletion, chosen from the replicas' state, and in the replay that met the true record.

**Fix.** Under [version 5 of the rules](../merges.md) they sign a merge or an edit. Changes that were saved under version 4 keep their effect.

**Test.** `TestRoutingCommandsWipeNothingThatAForgeryHid` and `TestRecordCommandsWipeNothingThatAForgeryHid`.
