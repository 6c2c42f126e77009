# The JavaScript example signed malformed operations with another meaning

**Found by** a model acting as tester of the clients.

**How it showed.** Roles `"edit, transfer, manage"` were saved as `edit`, a threshold of 257 as 1, and `kind: "Assignment"` replaced the holding's own record.

**Cause.** The encoders ignored what they did not know, and coerced the rest. A missing `grant` revoked, and a misspelt `keep_assignments` dropped the assignments.

**Fix.** Every member of an operation is checked for its name, type and range, and roles are read as the Go client reads them. `grant`, `last_resort` and `kind` must be given.

A fuzz run had also seen the example say that nobody holds a number, under a hostile root, where Go refuses. Comparing the two gave one such case, which is refused too:
a key beside the number's path that is too long for its family. The fuzz run was not repeated.

**Test.** `TestJavaScriptSignsNoSlipWithAnotherMeaning`.
