# `trustee check` missed entries in the middle of a hole

**Found by** a model acting as tester of disk faults.

**How it showed.** A record gave up 8,192 entries. The trustee's own copy had the middle 4,096, and the check said nothing.

**Cause.** It read only the first and the last entry of each hole.

**Fix.** It reads them all. A whole tile that can be read makes the record wrong, and fewer entries get a warning with their
count. It also compares each hole's hash with the head, which nothing did.

**Test.** `TestCheckReadsAllOfAHole`.
