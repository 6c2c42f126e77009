# A resumed watch counted a key that an intruder added, if a page of history failed

**Found by** a model acting as tester of the clients.

**How it showed.** An intruder with one of a holder's two keys lowered the manage threshold, added its own key and sold a block. Its replica answered 503 for the holder's history. The watch flagged nothing, and dropped the block.

**Cause.** Without the history, changes to contacts were judged by the manage threshold and roles in the registry's present list, which the intruder wrote. The same threshold vouched for keys at the start of the next run, so there the key could edit unflagged, with no failure at all.

**Fix.** Without the history, a change to contacts takes away whatever it could, whoever signed it, and gives nothing. Managers no longer vouch for a key at the start: the position, the enrolment or an order must, or else the history is read.

**Cost.** A key that a manager added, and that the position does not name, takes the holder's whole history when it first signs. A watch with `--once` reads on for up to 15 minutes in that case, so that its position names the key. The past now comes [from the log](../watch-past.md).

**Test.** `TestAKeyThatAnIntruderAddsDoesNotCountWhenThePastCannotBeRead` and `TestAKeyThatAnIntruderAddedDoesNotCountInTheNextRun`.
