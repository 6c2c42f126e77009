# A recovery that went on from saved answers took slow witnesses for down

**Found by** two models fixing the recovery, as tests that failed now and then on a loaded machine. The model that led the fixes found the cause.

**How it showed.** A second run of `recover`, as after the trustees have signed, was refused: "too few witnesses showed their checkpoints to tell whether 75 transfers had lapsed". All 40 were up.
With witnesses that always take over half a second, no rerun could get past that, with writes fenced.

**Cause.** Slow cosigners get a grace once a quorum has answered the fence, and only those that replied in this run are asked anything else. Answers that an earlier run had saved counted towards that quorum.
So the grace began before anybody had replied. With a record, a witness that replied and was not in the record counted as down as well.

**Wrong guess.** That a starved witness had passed the limit of 20 s. One failing test had taken under 9 s.

**Fix.** The grace begins once a quorum has replied in this run, and whoever replied is up. Saved answers still count for the head.

**Cost.** A rerun waits for one round trip to a quorum. If fewer are up and another is frozen, it waits out that one's call.

**Test.** `TestSavedAnswersDoNotMakeSlowCosignersCountAsDown`.
