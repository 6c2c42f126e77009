# A withdrawn route that was logged again had no mark

**Found by** a model acting as tester of the stated limits.

**How it showed.** With the log key alone, an intruder logged an old route's bytes again, and served it. The holder's watch printed it as everyday work.

**Cause.** The filter kept stamps only for contacts and thresholds.

**Fix.** It keeps the highest stamp of the 32 records that were last written, and one floor for the rest. The holder's own fields count as one record. A change that does not exceed its stamp is marked `confirm`.

**Test.** `TestARouteThatIsLoggedAgainIsToConfirm`, and the seeded `TestWhateverIsLoggedAgainAndBearsOnWhatIsGuardedIsMarked`.

**Cost.** A position has a new part of up to 1 kB, which 0.11.0 refuses to read. An honest routing change that was drafted before the watch began, or was overtaken by a later one, is marked too.

**Rejected.** One floor for the holder, which would mark any two routes that are saved out of order. For the same reason a replayed assignment has no mark: a sync saves thousands in any order. The monitor finds that.
