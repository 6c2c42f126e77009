# An erasure waits for another contact's details

**Found by** a model tester, as `members3-erase-waits-for-another-contact`.

**How it showed.** `contact add --details` of one key exited 3. `contact erase` of another contact then exited 3 and sent nothing. 0.18.0 erases.

**Cause.** `overtakes` counts an erasure as writing over any change of that holder with a document, and `crosses` now stops a command on that.

**Caused by a fix?** Yes, by 7a3dfc0b.

**Fix.** An erasure writes over only the change that has its document. It waits for new details only of the same contact, as `refiles` tells. So it also no longer ends the note of another contact's change.

**Test.** `TestAnErasureWaitsForNoOtherContactsDetails`.
