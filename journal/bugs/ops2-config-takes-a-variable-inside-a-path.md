# A variable inside a path started a server on an empty directory

**Found by** a model tester of the work that became 0.18.0, as `ops2-config-takes-a-variable-inside-a-path`.

**How it showed.** `dir data/$NAME`, a comment after `;`, and a backslash with no blank before it all became part of the path. It is what the fix of `outside-config-takes-quotes-for-a-path` had left.

**Cause.** Only a value's first and last characters were looked at.

**Fix.** A path may have no `$`, `;` or double quote anywhere, and no value ends in a backslash.

**Test.** `TestAFaultInAConfigFileIsNamedWithItsLine`.
