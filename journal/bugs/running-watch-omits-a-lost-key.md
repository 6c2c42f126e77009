# `watch` does not list a stolen key that the thief had removed

**Found by** a model acting as tester of the further fixes to `watch`.

**Promise.** M31. Medium. For a running watch 0.6.0 has it too; for a resumed one it was new.

**How it showed.** A thief added its own key and removed the stolen one. A recovery undid both, and removed the stolen key itself. The watch printed the recovery with no `lost_keys`.

**Cause.** The lost keys were worked out before the verdicts on changes to contacts were known, so the thief's removal still counted. They were looked at again only after an error.

**Fix.** They are looked at again after every recovery that names a stolen key, once those verdicts are in. If they differ, the recovery is printed again.

**Cost.** If the recovery undid a change to contacts from before the start, that takes the whole log, and the position stays before the recovery meanwhile. Other holders read nothing more.

**Test.** `TestAStolenKeyThatTheThiefRemovedIsListedAsLost`.
