# One member's edits of single addresses made a record of any size

**Found by** a model acting as tester of the rules.

**How it showed.** Each edit of one address added two pieces, each with its own copy of 32 KB of fields. After 150, a neighbour's proof had 9 MiB. A thousand more stopped all writes for half a minute.

**Cause.** The limit measured the largest piece, and nothing bounded their sum.

**Fix.** The leader refuses a change that grows a whole record past 128 KiB. Before it builds the record, it refuses one that would copy more than 1 MiB of fields.
Orders pass. So did transfers and [the log key](intruder-splits-a-record-unlisted.md), until later fixes.

**Test.** `TestEditsOfSingleAddressesCannotGrowARecordWithoutBound` in `rules`.
