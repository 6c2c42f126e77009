# A recovery refused the very ruling that had been tried

**How it showed.** After `audit --ruling` with a file that has only `{"irregular": "void"}`, `recover` with the same file and directory said that it "would go on without" that ruling, and asked for the file.

**Cause.** An audit notes no ruling that names no change. Its progress then stood in, as for a directory of 0.14.0. That has the digest of the whole draft, which was compared with the digest of only the part that names changes.

**Fix.** Either digest shows the ruling to be the same.

**Test.** `TestARulingThatOnlyDecidesOnIrregularChangesIsNotLeftOutOfItself`.
