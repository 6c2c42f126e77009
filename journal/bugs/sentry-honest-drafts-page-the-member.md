# The watch marked honest drafts, and passed an assignment that was logged again

**Found by** a model acting as tester of the watch. The second half was a recorded cost of [the first fix](suspect-q26-watch-passes-a-replayed-route.md).

**How it showed.** Of 80 routes that were saved out of their order of drafting, five were marked `confirm`.

**Cause.** A position kept the stamps of 32 objects, one floor for the rest, and none for assignments.

**Fix.** No entry leaves a stamp that has seen more than its own index. So only the log since a change's stamp can hold a copy of it, or a change that overtook it. The watch keeps every unexpired stamp in memory, and none in its position. When it meets a draft from before what it has read, it reads those entries first.

**Test.** `TestHonestDraftsThatAreSavedInAnyOrderHaveNoMark`, `TestOnlyAnAssignmentThatWasLoggedBeforeIsToConfirm`, and the seeded `TestWhateverIsLoggedAgainAndBearsOnWhatIsGuardedIsMarked`, which no longer excuses assignments.

**Cost.** One old draft can have a run read up to 2²² entries again, and later events wait for that. It was not measured. If the reading fails, the change is marked. A change that is older still is marked unread.

**Rejected.** Every stamp in the position. It would overflow into a new file after each run.
