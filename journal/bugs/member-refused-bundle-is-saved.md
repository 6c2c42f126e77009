# After a bundle's unknown outcome, another copy of it was called unsent

**Found by** a model acting as tester of members' commands.

**How it showed.** A bundle from a pipe exited 3 and then 1, as did a bundle and then one of its drafts. The sale was then saved.

**Cause.** A bundle's doubts were noted only in its own file, even if that was a pipe.

**Fix.** Its IDs are noted in the client's memory too, until they are settled. Nothing is written back into a pipe.

**Test.** `TestNoCopyOfABundleInDoubtIsCalledUnsent`.

**Cost.** A new kind of file in the memory, `pending/*.ids`: a JSON list of IDs, which 0.11.0 ignores.
