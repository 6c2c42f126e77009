# A notice's drafts for one prefix refused each other

**Found by** a model acting as tester of routes and feeds.

**How it showed.** A holder signed its notice's five drafts in order. Only the first route was saved, which was one that it had since ended.

**Cause.** The drafts share one `seen`. The leader refused a routing change after any write to that record's routing, even by the same key, since two edits of an AS set could take one slot.

**Fix.** Under version 7 no record has slots, so only a change that wipes the record keeps that rule. Under version 6 the bug stays.

**Test.** `TestOneKeysDraftsForOnePrefixAreSavedInTurn`.

**Cost.** None.
