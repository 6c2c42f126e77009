# A command that was run again made a second change, against the numbers' next holder

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** A closure was saved and its reply lost. The block was allocated again, and the same command then took it from the new holder.
A repeated `contact erase` erased details that were filed since, and a saved edit was called refused after a sale.

**Cause.** The command drafted its operation again from the present state, and took any difference from the noted one for a new request.

**Fix.** Only a change in the command's files makes a new request. The comparison of operations had also covered two such changes, which now have their own checks:
keys are matched in order, so two files that swapped them differ, and an erasure's contact is read from the entry that brought the document.

**Test.** `TestMembersDoTheirDailyWork` (`lost/moved`).
