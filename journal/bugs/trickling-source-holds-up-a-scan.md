# A source that trickles holds up a scan for 8 minutes

**Found by** a model that compared the manual's limits with its promises. It is **open**.

**How it shows.** One source begins each reply at once, and never ends it. Another has everything. Reading the log then costs 10 s more, and comparing the first source's copy, as `audit --scan` does, 475 s. The manual called this a limit.

**Cause.** A patient request's limit doubles up to four minutes, however few bytes have come.

**Fix.** None yet. Leave a source that falls below a fair rate, and report it as unread.

**Test.** `TestKnownIssueASourceThatTricklesHoldsUpAScanForMinutes`.
