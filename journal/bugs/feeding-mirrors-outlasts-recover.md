# Feeding a flood to empty mirrors took several runs of `recover`

**Found by** a model fixing [huge chunks](known-k5-huge-entries-take-unbounded-memory.md).

**How it showed.** With 4 GiB of junk at one mirror only, `recover` exited 2 three times with `no-quorum`, and the fourth run completed.

**Cause.** The opening checkpoint had 30 seconds in all, however much the mirrors had to be sent first. An intruder chooses that amount.

**Fix.** The wait starts again whenever a mirror has taken more entries or verdicts than ever before in that run. One that stalls, or goes back, gains nothing.
A mirror that drags each upload can now hold up the refusal, when there is no quorum without it.

**Test.** `TestFeedingEmptyMirrorsMayOutlastThePatience`.
