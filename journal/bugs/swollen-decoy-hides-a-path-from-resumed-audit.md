# A deleted decoy hid a swollen path from every resumed audit

**Found by** a model acting as tester of the last fixes to the audit. No release had it.

**How it showed.** An intruder swelled a victim's path to 9.5 MB, and made a heavier decoy of over 4,096 records. An audit listed only the decoy's changes and saved its progress. The intruder deleted the decoy. A resumed audit then listed nothing on the victim's path, where a fresh one listed 190 changes. `recover` exited 0, and the victim's lookups failed.

**Cause.** A replay examines only the heaviest paths, and only in the entries after the progress that it goes on from. The progress did not say that paths had gone unexamined.

**Fix.** It now says so, in a field that was always 0. An audit or a recovery does not go on from such progress, but replays the log again with the signature checks that it saved. A follower does go on, or an intruder could make it replay the log at every poll, and passes the mark on.

Refusing all swollen progress lost on paper: every resumed audit would weigh the whole state first, and an honest path of over 1 MiB would end resuming for good.

**Test.** `TestProgressThatSkippedAPathHidesNoSwellingFromAResumedReplay`. A replay [now examines every path](kept-decoy-hides-later-swelling.md).
