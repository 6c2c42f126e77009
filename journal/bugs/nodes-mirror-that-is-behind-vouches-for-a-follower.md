# One mirror that is behind lets a follower with an old directory give old RDAP answers

**Found by** a model tester before release 0.20.0, as `tnodes-one-lagging-mirror-gives-old-rdap`. 0.19.0 listed it, but the row that [replaced that one](../reads-at-a-start.md) named only a follower that hears no cosigner, and proven answers.

**How it showed.** A follower has served size 9, and is put back on an older directory. It reaches only a mirror that had stopped at 7. It serves 7, and RDAP lacks a record that it gave before. With no mirror it refuses RDAP.

**Cause.** Any mirror's reply counts as having heard the cosigners.

**Still open.** The follower cannot tell this from a sound directory and a current mirror. Waiting for two mirrors would stop RDAP in more outages, and prove nothing, since one may lie.

**Test.** `TestKnownIssueAMirrorThatIsBehindLetsAFollowerWithAnOldDirectoryGiveRDAP`.
