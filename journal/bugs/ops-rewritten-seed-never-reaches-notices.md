# Once a seed had been written again, `notices` failed for good

**Found by** a model acting as tester of the operator's tools.

**How it showed.** `recover` wrote a lost or damaged seed again. `notices` went on calling `epoch-2/seed` damaged, and asking for that same `recover`. Release 0.4.0 did not have this.

**Cause.** The recovery's files were linked into `epoch-N` before the seed was mended, and never again. `notices` had come to prefer that folder.

**Fix.** Every run that completes checks the kept seed as it checks its own, and links the results again if that fails.

**Test.** `TestNoticesGetTheSeedThatWasWrittenAgain`.
