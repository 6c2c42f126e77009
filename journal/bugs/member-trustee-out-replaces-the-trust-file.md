# `trustee sign --out` replaced a change, a record or a trust file with a fence order

**Found by** a model acting as tester of members' commands.

**How it showed.** With one slip in a file's name, it exited 0, and the signed file was gone.

**Cause.** `outfile.Rewrite` lifted the guard for every kind of signed file.

**Fix.** It compares the kinds: a change, a trust file, a later record, a fence order or a list of erasures.

**Test.** `TestASignedFileIsRewrittenOnlyAsItsOwnKind`.

**Cost.** None.
