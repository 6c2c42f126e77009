# An earlier change ended the note of a command that was still running

**Found by** a model acting as tester of the clients.

**How it showed.** Two commands ran at once on the same numbers, from one memory, and the second lost its reply. Run again, as its status 3 advised, it logged a second change. Release 0.6.0 does so too.

**Cause.** A saved change ended every note that was drafted before it was saved, also one that was made while it was on its way.

**Fix.** A change ends only the notes that were there before it was sent. A command also writes its note again when its outcome is unknown, since a later change beside it may have ended that.

**Test.** `TestAChangeThatWasSentFirstEndsNoNote`, `TestAnUnknownChangeIsNotedThoughItsNoteWentWhileItWasSent`.
