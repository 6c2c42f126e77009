# A follower that started or thawed in an outage was silent for 15 to 35 s (partly open)

**Found by** models acting as testers of 0.12.0's core and of its clients, as a [lead](../leads-0.13.md).

**How it showed.** With the witnesses refusing connections, or with one upstream hung while writes were stopped, a follower gave 503 for 15 s after a start, and for 26 s after a pause. In the test's simulated network, a pause cost up to 35 s.

**Cause.** The survey kept asking witnesses that refused until its limit. A hung upstream was waited for although the witnesses had confirmed another's checkpoint. After a pause, questions from before it had to time out before the next were asked.

**Fix.** The survey ends once too many witnesses have refused for a quorum. A hung upstream gets 3 s if a quorum shows that the epoch is open and has not passed the best checkpoint by two rounds. A pause cancels the questions under way.

**Tests.** `TestAFollowerInAnOutageWaitsOnlyForWhatCouldShowItBehind` failed in all three scenes. `TestSlowWitnessesStillKeepAFollowerFromAnOldCheckpoint` guards against the shorter limit that was not chosen.

**Cost.** One more question to each witness when a survey takes over a second. A follower that starts seconds before its witnesses, or whose only current upstream takes over 3 s, may answer from a trailing upstream until it hears them. It never goes behind what it has served.

## Why no fix exists

What is left is one wait of 15 s, when no fresh checkpoint comes and witnesses hang, or an upstream hangs and the witnesses cannot vouch for the others. The argument below leaves the mirrors out, so this is [a known issue again](core-starting-follower-is-silent-in-an-outage.md).

Take a follower whose upstreams show an old checkpoint. In one history the witnesses are cut off, and it should answer. In another they reply after 14 s that later rounds were saved, and it must not. It sees the same for those 14 s. A shorter limit only trades the silence for old answers.
