# Undoing a change of unknown outcome said that nothing was there

**Found by** a model tester of the work that became 0.18.0, as `clients2-undo-of-an-unknown-change-says-nothing-is-there`.

**How it showed.** `contact remove`, `route remove` and `record delete` failed, and the key or route then arrived.

**Cause.** They read the registry, and not the client's notes.

**Fix.** If a noted change is what the command would write over, it exits 3, and gives the command that settles that one.

**Test.** `colleague.txtar`.

**The fix caused a crash,** which an older test caught before the release: a route command that failed on its arguments left a typed nil.
