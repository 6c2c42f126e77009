# `attend` waited for ever on a dead commander's draft

**Found by** a model acting as tester of the limits that the project had listed (`listed-attend-never-returns-to-a-passed-over-draft`).

**How it showed.** Two trustees named the first of two drafts, and its commander died. A third named the second. The first two were never asked again.

**Cause.** A draft that was passed over never brought the question back, lest a rival interrupt for ever.

**Fix.** At a terminal, a trustee can type another draft's words whenever nothing is asked. And the question comes back when a colleague gets ready for a draft that was passed over, once for each colleague and draft. A script gets only the second, since its lines are meant for the questions in their order.

**Not taken.** Keeping the question open all the time. It would hold back the check's progress, and a script that answers it would loop.

**Test.** `TestTrusteesTurnToADraftThatTheyPassedOver`, in `internal/e2e/board`.
