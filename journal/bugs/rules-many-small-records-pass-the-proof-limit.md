# Many records of under 128 KiB make a buyer's block unreadable

**Found by** a model acting as tester of the fixes to clients and admission.

**How it showed.** A seller had 72 records of 32 KB whose names covered the buyer's block, 24 under each of three prefixes. Once each was cut into parts, `lookup` and `record create` in the buyer's own block failed: the proof passed 8 MiB.
With `KIND=assignment` the seller does it alone, by edits. Release 0.4.0 has it too. It is the rest of the known limit on crowded buckets.

**Cause.** `admission.cuts` weighs the path only if the record that is cut passes `MaxRecord`. Record changes never weigh it, `heaviestPath` leaves out assignments, and the limit of 32 records is for each prefix and not for a path.

**Fix.** Admission weighs the path, with both kinds of record, for every change that grows a record and for every cut. One limit for the whole path would only have changed the error: the seller would use it up, and the buyer's new record would be refused. So a record may grow if it is small, or its bucket is within an equal share of 4 MiB, or the path is within 2.5 MiB. The three come to 7.5 MiB, since after the last growth that took from the third, only the first two were used. An everyday change is small, and reads nothing more.

Paths that an earlier release let grow stay as they are, until the seller or an order deletes records there. What an intruder logs past this limit is [listed as irregular](intruder-swells-a-path-unlisted.md).

**Test.** `TestASellersRecordsLeaveABuyersBlockReadable` in `rules`, which takes the place of the script.
