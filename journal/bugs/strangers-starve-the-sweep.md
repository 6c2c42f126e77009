# Strangers could keep members from their pasts

**Found by** the model that wrote the sweep, which listed it as a limit.

**How it showed.** 128 addresses could take every place on a replica's sweep, and a few who asked for every number took nearly all its time. First watches then read the whole log.

**Cause.** Places went to whoever came first, and each rider got all that it had room for.

**Fix.** Addresses [share both equally](../many-members-at-once.md#strangers).

**Test.** `TestTheSweep`, in the part about strangers.
