# A resumed watch printed nothing for a forged allocation of the holder's numbers

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** Between two runs an intruder logged a transfer of the holder's block from the pool, and sealed a state to match. The next run printed no event.

**Cause.** The watch took the holder's numbers from the present state, which the intruder wrote.

**Fix.** The position lists the numbers after a `+`, and they count whatever the registry shows.

That first fix listed only the first 1,000 ranges, and none after a recovery, which may have undone purchases. Now:

- A longer list is a file in the client's memory, and the position has its digest. Without the file the registry's list, worked back, is held against
  the digest, and a difference is an error. Joining neighbours was rejected: it would flag their changes for ever.
- A recovery no longer empties the list. The watch asks the registry again, and reads the log up to that answer. What the answer lacks stays the holder's if a transfer
  has moved it since the recovery, [even if a purchase of it was set aside](watch-excuses-theft-of-a-rebought-block.md). The rest was dropped with a warning, until [a later fix](watch-drops-numbers-before-their-theft-is-logged.md). The position stays before the recovery until then.

**Cost.** If a purchase was set aside or lost with a branch, and the seller sells those numbers to another before the buyer's watch next runs, that watch takes them for stolen.

**Test.** `TestAResumedWatchSeesATheftThatDoesNotNameTheHolder`, and those in `client/watch/unnamed_test.go`, which all fail on the first fix.
