# A thawed follower gave filters from before its pause

**Found by** a model acting as tester of the cluster.

**How it showed.** After SIGSTOP and SIGCONT, `!g` listed a route that had ended 15 s earlier.

**Cause.** Being current was a flag, and the feed had no age, so both outlasted any pause.

**Fix.** Readers check that each was renewed in the last 5 s, by both clocks. After a longer gap the follower hears its upstreams and the witnesses afresh, as at a start. Answers to questions from before the pause do not count.

**Test.** `TestAThawedFollowerAnswersOnlyOnceItHasHeardItsUpstreamsAgain`, `TestAFeedThatNoPassHasRenewedAnswersNoQuery`.

**Cost.** About a second without answers after a thaw, or up to 15 s if an upstream hangs and no checkpoint is fresh.
