# An earlier upkeep that was run again said that writes had resumed in a fenced epoch

**Found by** a model acting as tester of the operators' work.

**How it showed.** An upkeep was run again, as it had asked, after the next had fenced its epoch. It said that the epoch was open.

**Cause.** The closing sentence was fixed.

**Fix.** The command asks the witnesses, and says what has ended its epoch. It still exits 0, since its own work is done.

**Test.** `TestAnUpkeepThatIsRunAgainSaysWhatHasEndedItsEpoch`, which tests the new function. Only the script was seen to fail before.

**Cost.** One survey at the end of an upkeep.

Asking the replica failed: a follower learns of a fence some seconds later.
