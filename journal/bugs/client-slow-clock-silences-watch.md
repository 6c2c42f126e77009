# With a clock that is behind, `watch` never warned

**Found by** a model acting as tester of the client, as half of `client-slow-clock-misses-recovery`.

**How it showed.** With the clock an hour behind, a watch that reached no mirror was silent after 45 s.

**Cause.** Silence was measured from the checkpoint's date, which lay in the future.

**Fix.** It is also measured on the monotonic clock, from when that date last rose. `--once` has no time in which to see it rise,
so it fails if the checkpoint is dated over 30 s ahead.

**Test.** `TestAClockThatIsBehindDoesNotMakeSilencePassForSafety`.
