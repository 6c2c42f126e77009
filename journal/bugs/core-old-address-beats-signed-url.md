# An old unsigned address hid the URL that an upkeep signed, and writes stopped

**Found by** a model acting as tester of the core, and by one of the operator's tools as `ops-old-address-outlives-upkeep`.

**How it showed.** Nodes' trust files had addresses for two mirrors. An upkeep gave those mirrors other URLs, passed its roll call and fenced. Every leader then called the old addresses.

**Cause.** The fix for [an upkeep's roll call](operator-upkeep-takes-key-with-two-roles.md) and those for recoveries each dropped such addresses in their own copy of the chain. `Chain.Extend`, which nodes use, laid them over every later epoch.

**Fix.** `Chain.Extend` drops a cosigner's address when a record changes its URL or removes it. A trust file's addresses hold for all the records in that file.
Nothing dates an address, so one that was written after such a record, in a file that lacks the record, is dropped too. The manual says to add the record first.
The address of a cosigner that the file's epoch lacks was written for a later one, so it stays, now also in the roll call.

**Test.** `TestAnAddressGivesWayToAURLThatALaterRecordChanges`.
