# The largest rewind kept less than the backup's

**Found by** a model tester of the second [rewind](../rewinds.md), as `rewind2-largest-rewind-keeps-less-than-the-backup`.

**How it showed.** It claimed 370 entries and kept 320, while the backup had 330.

**Cause.** A point's size was given as what it keeps. A fix caused it.

**Fix.** The rule was reverted, in 61b8e7c5, before any release.

**Test.** None, since nothing writes or accepts a rewind.
