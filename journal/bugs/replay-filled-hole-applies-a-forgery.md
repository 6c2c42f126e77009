# A resumed recovery applied a transfer whose signatures were never checked

**Found by** a model acting as tester of the replay.

**How it showed.** A forgery's tile was a hole in one audit. A lying mirror then served it to a replay with a ruling that reached
back, in the same directory. The thief held the victim's /16 in the certified state, and nothing was quarantined.

**Cause.** Saved progress stood for all the bad signatures of its entries, those in its holes included. The guard read the hole by
tiles, and the replay read it again as a stored chunk.

**Fix.** A result records its gaps, and a replay stops at an entry that the result it builds on never saw. The audit then starts
afresh. See [gaps](../gaps.md). No replay, waypoint or `seals.json` that a release up to 0.4.0 saved is built on, which costs one
whole replay after the upgrade.

**Test.** `TestAFilledHoleNeverAppliesAForgery`, `TestAnEntryThatTurnsUpIsNeverTakenAsChecked`,
`TestProgressOfAReleaseThatCouldMissAForgeryIsNotBuiltOn`, and the seeded `TestAReusedDirectoryGivesTheRootsOfAFreshReplay`.
