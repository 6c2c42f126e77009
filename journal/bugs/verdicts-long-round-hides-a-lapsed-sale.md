# One long round stopped the monitor's alarm for a lapsed sale

**Found by** a model acting as tester of the fixes to irregular changes.

**How it showed.** Twelve rounds after a sale's expiry, an intruder logged a million true seals, and then the sale. The monitor warned that a stall may explain it, and went on. No release had this bug.

**Cause.** [The fix for a lying witness](verdicts-one-liar-silences-a-lapsed-sale.md) fetched the dates of only the last million entries. The log key decides how long a round is.

**Fix.** The monitor fetches all the dates, as an audit does.

**Test.** `TestNoLongRoundHidesTheEarlierOnesFromAMonitor`.

**Cost.** For each round with a lapsed sale, the monitor fetches each witness's whole clock. That was not measured.
