# A lying mirror kept an honest one from catching up, by relaying rewinds

**Found by** a model reproducing known issues.

**How it showed.** The liar showed false hashes, and passed the leader's signed `/rewind` to a mirror that was catching up.
That mirror dropped its progress each time, and writes stopped.

**Cause.** The signed text named no recipient, and a rewind dropped entries on the sender's word.

**Fix.** A mirror's challenge for the log key's calls ends in the mirror's key. The signature covers the challenge, and the
leader signs none that names another key. A liar that strips the name gets a signature that the honest mirror refuses.
Release 0.4.0 treats a challenge as opaque, so both mixes work. Its leaders can still be relayed, but a rewind [cuts only on
proof](../rewind.md), and the other calls add only true data.

**Test.** `TestLyingMirrorCannotRelayASignedCall`, `TestRewindDropsNothingThatTheLeaderAlsoHas`.
