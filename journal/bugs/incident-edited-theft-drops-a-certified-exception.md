# A theft that was dated back in the ruling's file undid a certified exception

**Found by** a model acting as tester of the tools of an incident, which left it as a lead.

**How it showed.** A second recovery, under a file with only the key and an earlier start, certified that an honest buyer had lost its block.

**Cause.** Only `rule` and `explain` added certified exceptions, and only for the entries that their own step covered. The audit read an absent exception as a decision.

**Fix.** The audit refuses such a ruling (`unmatched-ruling`) until each of those changes is under `except` or `void`. So does `recover`, before its fence. A record that is drafted already is not refused.

To add the exceptions silently was rejected: up to 0.13.0, taking one out of the file was the way to undo it, and that file looks the same.

**Cost.** To undo a certified exception now takes `--void`.

**Test.** `TestATheftThatIsDatedBackInTheFileUndoesNoCertifiedExceptionUnasked`, seen failing.

**The model's recoveries** met this refusal. Their harness first just named the exceptions and ran again (53ea216b), which a model acting as tester judged less strict: the reference model was not asked whether the refusal was due. Now it is asked, and the changes are then voided by name, so that they fall as before. That found [a false refusal](model-ruling-refused-for-what-had-fallen.md).

**Are they as strict as at fe16168c?** Yes, by the review of another model acting as tester. The certificate, the seed, the roots and the revived changes are held to the model as they were, with the same seeds. The refusal must now come exactly when the model says so: with it taken out of the product, seed 4 of the test of holes fails.
One thing is no longer met there. In one of the 30 recoveries, one change falls by a void, and no longer by the later theft alone, since the product now drafts no such ruling. The random replays still draw their rulings unfiltered. The harness does not compare the entries that the refusal lists with the model's.
