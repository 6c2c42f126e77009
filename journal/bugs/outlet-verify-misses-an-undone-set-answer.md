# `verify` missed that an answer about a set was undone

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** It exited 3, and said that the certificate undid none of the changes that the answer names.

**Cause.** `partsOf` did not list sets.

**Fix.** It lists their heads and lists.

**Test.** `TestAVoidedSetChangeIsCalledSetAside`.

**Cost.** None.
