# An earlier upkeep that was run again said that writes had resumed in a fenced epoch

**Found by** a model acting as tester of the operators' work.

**How it showed.** An upkeep was run again, as it had asked, after the next had fenced its epoch. It said that the epoch was open.

**Cause.** The closing sentence was fixed.

**Fix.** A replica's report names a fence, and the command says what has ended its epoch. It still exits 0, since its own work is done.

**Test.** `TestAnUpkeepThatIsRunAgainSaysWhatHasEndedItsEpoch`, which tests the new function. Only the script was seen to fail before.

**Cost.** The report has a new key, `fenced`, which a replica of 0.11.0 does not give.
