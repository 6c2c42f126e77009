# One flipped bit in a segment's first line lost all its entries

**Found by** a model acting as tester of the replay.

**How it showed.** With a bit flipped in the `1\n` of `cadastre segment 1\n`, the audit called the intact entries missing and
offered to give them up. A segment of a later release went the same way.

**Cause.** Any change there passed for another version, and an unknown version passed for damage that was seen. A node with a
partial copy at hand would also replace such a file with less than it held.

**Fix.** Only a well-formed number names a version, and the four digits one bit away from 1 are never used. An unknown version
leaves the source unread. A node does not replace a segment that it failed to read, unless it has the chunk whole. A failed read
of the dictionary is reported too, where it was cached as zeros.

**Test.** `TestNoFlippedBitInTheFirstLineCostsAnEntry`, `TestASegmentOfALaterVersionIsUnread`,
`TestASegmentThatWasNotReadIsNotReplacedByLess`.
