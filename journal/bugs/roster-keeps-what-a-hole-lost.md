# A running `watch` keeps changes to contacts that a hole lost

**Found by** a model acting as tester of the fixes to `watch`.

**Promise.** M30. Medium. That it outlasts a restart is new with the commit "Have a watch learn the holder's past from the log, and try each sale once".

**How it showed.** A recovery gave up a key's rotation as a hole. The position kept the new key alone, so the holder's only true key was flagged for good.

**Cause.** `passBranch` dropped the changes beyond the recovery's head, and not those in its holes.

**Fix.** It drops both.

**Test.** `TestARunningWatchDropsChangesToContactsThatAHoleLost`.
