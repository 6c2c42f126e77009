# A change that reached a follower late was dated before its warning of silence

**Found by** a model tester of the fixes after release 0.18.0, as `watch2-feed-dates-a-change-before-its-silence-notice`.

**How it showed.** A follower was cut off for two hours, and its feed warned of that. A change from the first minutes came afterwards with its checkpoint's date, so a reader of newer entries never got it.

**Cause.** No fix caused it; 3d8dc502 was incomplete. A change was dated by the cosigners, and the warning by the length of the silence.

**Fix.** After a silence that is long enough for the warning, changes are dated by the follower's clock, just after any warning that it can have given. Otherwise the cosigners still date them, so that a wrong clock at the follower is not stored.

**Test.** `TestAChangeThatComesLateIsDatedAfterAWarningOfSilence`.
