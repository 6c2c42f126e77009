# Witnesses that hung were waited for again at the next lapsed sale

**Found by** a model acting as tester of the fixes to dates.

**How it showed.** With 12 witnesses stopped and six lapsed sales, a fenced recovery took 41 s. 0.6.0 took 2.

**Cause.** Twelve could still clear a sale, so [each was waited for](one-slow-witness-holds-each-lapsed-sale.md) until the limit on all waits was spent.

**Fix.** A witness that has let one question time out is still asked, but no longer waited for.

**Cost.** One wait of 20 s stays, when a sale looks late and ten or more witnesses hang. Nothing else tells them from far ones that would clear it.

**Test.** `TestWitnessesThatHangAreWaitedForOnce`. A form that measured the wait was seen failing.
