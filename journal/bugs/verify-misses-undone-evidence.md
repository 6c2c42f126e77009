# `verify --certificate` did not see that an answer's evidence was undone

**Found by** a model acting as tester of the clients.

**How it showed.** A saved lookup showed evidence that a recovery then voided. The status was 3, with words that nothing which the answer names was undone.

**Cause.** Only the last write of each part was judged, and adding evidence leaves that of a holding alone.

**Fix.** The entry of each document that an answer names is judged too, be it evidence or a contact's details.

**Test.** `TestAnAnswerIsUndoneWithADocumentThatItShows`.
