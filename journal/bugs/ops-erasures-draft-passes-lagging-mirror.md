# `erasures draft` called a mirror clear that was behind and still held the data

**Found by** a model acting as tester of the operator's tools.

**How it showed.** With one mirror cut off from the leader, every draft said that 0 erasures wait there, and exited 0.

**Cause.** A mirror lists from its own saved log, and nothing compared that with the others'.

**Fix.** `draft` and `send` first find the longest saved log that a mirror proves, and give each mirror 5 s to reach it. One that does not is named, with status 6.

**Tests.** `TestDraftTakesNoMirrorsWordForWhatIsSaved`.

**Cost.** A few more requests, and 5 s when a mirror is behind.
