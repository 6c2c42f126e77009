# A repeated field name replaced its value, and `/24` was refused as a length

**Found by** a model tester, in Chromium on 0.17.0: one of the page's smaller faults.

**How it showed.** `"BISTRO" (now "CAFE")` could also be read backwards.

**Cause.** Only altered boxes were sent, and the length was read as a bare number.

**Fix.** A repeated name adds a line, a slash is allowed, and the old value follows "Until now:".

**Test.** `TestARoutedBlockCanBeNamedAndKeepsItsRoute`.
