# One partly applied change made unrelated histories unreadable

**Found by** a model acting as tester of the client.

**How it showed.** A page had 12.6 MB, and clients take 8 MiB.

**Cause.** A page's size counted entries only, and each entry carries its neighbouring verdicts with all their ranges.

**Fix.** Verdicts count towards the page, so such a history takes more requests. That left [two neighbours that together pass 8 MiB](two-wide-verdicts-block-history.md).

**Test.** `TestAWideVerdictDoesNotSwellItsNeighboursPagesPastReading`.
