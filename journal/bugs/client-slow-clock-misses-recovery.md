# With a clock that is behind, a client took a closed epoch's state for fresh

**Found by** a model acting as tester of the client.

**How it showed.** With the clock an hour behind, every lookup named the thief, "0s old". [The watch](client-slow-clock-silences-watch.md) had the same fault.

**Cause.** A negative age counted as 0, and only the age prompted a survey.

**Fix.** A checkpoint dated over 2 s ahead prompts a survey too, and so does one that the client has held for 3 s by the monotonic clock.
`lookup` warns that the age is unknown, and programs have `Head.AgeIsKnown`.

**Test.** `TestCheckpointFromTheFutureGetsASecondOpinion`. `TestCosignaturesAreFetchedOncePerCheckpoint` relied on the bug to keep surveys away.
It uses the true time, and leaves out only the requests of a survey that a slow run brings on.
