# `reconcile` deleted records whose replacements were then refused

**Found by** a model acting as tester of a pilot with a custodian.

**How it showed.** During a pause, an assignment was cut for a transfer that was refused. Beside a hold, a row was deleted for a merged row that was refused.

**Cause.** Only a refused transfer held anything back, and only what came after it. A hold on the registrar's key, or a replacement that the rules refuse, lost records in the same way.

**Fix.** Each step has *ties*: the numbers where it reshapes rows, assignments or pages. One function finds all steps that are tied to a refused one. It is used after the plan's trial, after putting the steps to the leader's own check of the pause and holds, and while sending. A record that was deleted before an unforeseen refusal is written again.

**Test.** `TestARecordStaysIfNoLeaderWouldTakeItsSuccessor`, `TestARefusalThatNoPlanForesawLosesNoRecord`, `TestAHeldSetKeepsItsPages`, and the seeded `TestNoPauseOrHoldMakesReconcilingLoseARecord`.

**Cost.** One request for the status. Changes that overlap a refused one wait with it, and a transfer waits for its row's record.

**Still open.** A hold that begins in the middle of a run may refuse the restoration too. Edits and transfers that were saved by then are not undone. The first run after the hold mends both. Closing that gap needs changes that are saved together or not at all.
