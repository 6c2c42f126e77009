# Progress saved by release 0.5.0 hid swollen answers

**Found by** a model acting as tester of [the check for swollen answers](intruder-swells-a-path-unlisted.md).

**How it showed.** Release 0.5.0 audited a swollen log. After the upgrade an audit in the same directory listed nothing, where a fresh one listed 191 changes, and `recover` asked for no decision.

**Cause.** A replay looks for swelling only in the entries after the progress that it goes on from, and took that progress's remarks for complete.

**Fix.** Progress or a waypoint in an older format is weighed before it is used. If it is swollen, the log is replayed again, with the signature checks that it saved. Otherwise it is used as before.

**Test.** `TestProgressOfAnEarlierReleaseHidesNoSwelling`. The tester also found that no test covered two guards. They now have `TestASwollenStateIsNotKeptAsAWaypoint` and `TestAVoidedStretchExceptsNoChangeThatSwellsAnswers`.
