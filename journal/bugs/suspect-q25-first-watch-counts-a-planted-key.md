# A first watch counted a key that an intruder had planted

**Found by** a model acting as tester of the stated limits.

**How it showed.** An intruder logged a contact with no good signature, and served the state with it. The holder then began to watch. The planted key's route had no mark.

**Cause.** The watch took its first contacts from a lookup.

**Fix.** It applies the rules to the holder's logged changes of contacts, and counts a listed key only if they lead to it. A change that lacks demanded keys is left out, unless a recovery kept it. The changes come from the holder's history, or else from one reading of the log for all holders. `--relist` does the same.

**Test.** `TestAFirstWatchCountsNoPlantedKey`, with six ways to plant one.

**Cost.** A first run reads the holder's whole history. With none, or over 200,000 entries, it reads the whole log, and fails if no mirror serves that. Neither was measured at full size.

**Rejected.** Reading only the entry that last wrote each contact. A key can hide its addition behind its own details, and an honest signer may have been removed since.

**Left.** [Numbers stolen before the start](suspect-q25-first-watch-misses-stolen-numbers.md) and [a history that leaves out a removal](first-watch-believes-a-history.md) were fixed later.
