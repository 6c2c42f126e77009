# A theft that was dated back in the ruling's file undid a certified exception

**Found by** a model acting as tester of the tools of an incident, which left it as a lead.

**How it showed.** A second recovery, under a file with only the key and an earlier start, certified that an honest buyer had lost its block.

**Cause.** Only `rule` and `explain` added certified exceptions, and only for the entries that their own step covered. The audit read an absent exception as a decision.

**Fix.** The audit refuses such a ruling (`unmatched-ruling`) until each of those changes is under `except` or `void`. So does `recover`, before its fence. A record that is drafted already is not refused.

To add the exceptions silently was rejected: up to 0.13.0, taking one out of the file was the way to undo it, and that file looks the same.

**Cost.** To undo a certified exception now takes `--void`.

**Test.** `TestATheftThatIsDatedBackInTheFileUndoesNoCertifiedExceptionUnasked`, seen failing.

**The model's recoveries** met this refusal, and their harness now names the exceptions and runs again. By the review of a model acting as tester, that is slightly less strict than before. The certificate and the seed are still held to the model, and a refusal that naming does not end still fails. But the model is not asked whether the refusal was due, and the harness changes the random ruling, so no recovery there drops a certified exception any more. One of the 30 recoveries of the usual seeds takes this path.
