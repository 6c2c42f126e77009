# One lying replica's reply took 11 GiB of a client's memory

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** A replica answered a write with 79 MiB of `{"results":[{},{},...]}`. The command ran for 51 s, and ended with status 3 without asking an honest replica.

**Cause.** Replies were limited in bytes, but each item of a list decodes to over a hundred, and the count was checked afterwards.

**Fix.** `bounded.JSON` counts the items before anything is decoded. Counting braces would not do, since `0,` takes a slot in a list of objects too. Only hashes, links and ranges may be many,
each within what a true reply has. Every reply that the client decodes goes through it, as do those with lists that a replica or an operator gets from a replica. A cosigner's are at most 512 KiB.

**Test.** `TestLiarsListOfEmptyItemsIsNotDecoded`, `TestListsAreCountedBeforeTheyAreDecoded`.
