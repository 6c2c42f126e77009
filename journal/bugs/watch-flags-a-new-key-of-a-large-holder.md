# A resumed `watch` flags the changes of a large holder's newly added key

**Found by** a model acting as tester of the clients.

**Promise.** M30, and members.md: a key counts from when your managers added it. New with the commit "Have a watch count no key on a guess, and judge sales by the rules". Plain use, healthy replicas. Medium to low.

**How it showed.** a holder with 196,000 changes resumes from its full position. Its manager adds a key, which makes an edit. The edit is printed as `foreign`, with a warning that the
history could not be read, and is never taken back, though the run then reads the whole history (26 s). 0.6.0 gives the same warning and flags nothing. `CONTROL=1`: a short history.

**Cause.** signers.go `mark`: `complete` gets 10 s, the add-contact is then `doubted`, and `Ring.Doubt` gains nothing. `settleDoubts` reads the rest only after the events are printed, and rejudges only transfers.
The position has no manage threshold, so every change to contacts needs the whole history. The documented "while the replicas give no history" thus holds for every large holder. The size needed depends on the machine (this one was loaded): raise ROUNDS.

**Fix.** The position has the contacts, roles and both thresholds, so a change to them needs no history. Without those they are learnt [from the log](../watch-past.md), and the events wait for that.

**Test.** `TestANewKeyCountsWithoutTheHoldersHistory`.
