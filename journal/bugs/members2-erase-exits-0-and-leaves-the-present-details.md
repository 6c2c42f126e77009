# `contact erase` exited 0 and left the present details

**Found by** a model tester, as `members2-erase-exits-0-and-leaves-the-present-details`.

**How it showed.** An erasure's request was lost, and new details were filed. The next `contact erase` settled the old note, and erased only the earlier document.

**Caused by a fix?** Yes, 400ea367, which let notes last longer.

**Cause.** The command never compared the present document with the noted one.

**Fix.** If they differ and the noted erasure is not saved, the command is a new request, and names the command that erases the earlier document. New details from the same memory end the note. If the erasure was saved and a colleague filed the details, the rerun still exits 4.

**Test.** `TestAnErasureThatIsRunAgainErasesThePresentDetails`.
