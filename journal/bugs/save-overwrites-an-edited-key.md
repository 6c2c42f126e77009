# `--save` replaced a private key that an editor had saved

**Found by** a model acting as tester, as a lead.

**How it showed.** A key file in UTF-16, or with a comment line on top, was replaced by the output.

**Cause.** The guard looked for the key's header only at the start of the file, and only in UTF-8. No command reads such a file as a
key, but it may be the only copy of one.

**Fix.** The header counts at the start of any line in the first 16 KiB, and zero bytes and byte order marks are dropped first.
A key in an archive, or one that is encrypted, is still not recognised.

**Test.** `TestNoOutputReplacesAKeyThatAnEditorSaved`.
