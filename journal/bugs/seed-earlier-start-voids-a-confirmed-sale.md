# Two more ways for a moved start to override an accepted dispute

**Found by** a model acting as tester of the changes to rulings. [The earlier fix](incident-later-start-forgets-earlier-decisions.md) had missed both, and 0.13.0 has them.

**How it showed.** A dispute confirmed a sale before its theft's start. A later step that dated the theft back, and was not given that file, voided the sale. And a disowned sale stood if the start in the file was edited to a later `since`.

**Cause.** Only confirmations from the start on were written down. The check of `disowned` left out a theft that is dated by a time.

**Fix.** Earlier confirmations go under `genuine`. The check goes by the entry that the audit made of the time.

**Cost.** More files have `genuine`, which programs up to 0.13.0 refuse.

**Test.** `TestAnEarlierStartVoidsNoChangeThatAnEarlierStepsDisputeConfirmed` and `TestAStartThatIsEditedToALaterTimeLetsNoDisownedChangeStandUnasked`, both seen failing.

**Left.** The notes belong to a theft. What a dispute confirms of a key that is not yet ruled stolen is kept nowhere, so each step still needs the same `--accept` flags, as the manual says.
