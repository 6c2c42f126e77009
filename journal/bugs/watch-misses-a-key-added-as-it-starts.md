# A watch flagged a key that was added just as it started

**Found by** a model acting as tester of the clients, from the code.

**How it showed.** In a test, a key was added between the watch's lookup of the holder and that of its numbers. The next run flagged the key's edit.

**Cause.** The contacts were those of the first answer, and the watch began at the checkpoint of the second.

**Fix.** A watch without `--from` begins at the checkpoint of the answer that lists the contacts.

**Test.** `TestAKeyThatIsAddedWhileAWatchStartsCounts`.
