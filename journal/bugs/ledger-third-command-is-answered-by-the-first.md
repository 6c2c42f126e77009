# After two lost replies, a removal said "Saved", and the key stayed

**Found by** a model acting as tester of the record of requests against the promises.

**How it showed.** `contact remove` and `contact add` both ended as unknown, and both were saved. A second `contact remove` exited 0 with the first one's entry.

**Cause.** A note was overtaken only by a later change's receipt, and never by a later note beside it.

**Fix.** With such a note the command drafts afresh. If there is nothing to draft, it settles the earlier change as before.

**Test.** `TestACommandIsNotAnsweredByItsRunBeforeAnotherOfUnknownOutcome`.

**Cost.** After two unknown outcomes about one holder or block, running the first command again can log the same edit twice.
