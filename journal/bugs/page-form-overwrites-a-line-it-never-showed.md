# An edit form wrote over a value that had changed since it was opened

**Found by** a model tester, in Chromium on 0.17.0: row W1 of the page's faults.

**How it showed.** Two tabs each added a line to `descr`. The second tab's signature removed the first line, with no warning.

**Cause.** The form sent only the new value, and the draft was stamped when it was made, after the other write.

**Fix.** A form hands over what it showed. Drafting stops if a written field has any other value. A holder's details had the same fault.

**Test.** `TestAFormWritesOverNothingThatItDidNotShow`.
