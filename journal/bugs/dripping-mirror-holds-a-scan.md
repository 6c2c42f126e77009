# A mirror that dripped its tiles held a scan for eight minutes, and was then called rewritten

**Found by** a model acting as tester of the audit, in one run. A model fixing bugs reproduced it in a Go test. No release had it.

**How it showed.** `audit --scan` of 3,000 entries took 475 s, where 0.6.0 took 10 s. In the test the bisection also ended by saying that the mirror's true copy was rewritten from entry 0.

**Cause.** [The patient bisection](scan-cannot-read-a-huge-tail.md) called itself with twice the limit for as long as a read was cut short: 10 s, and then 15 s up to 240 s.
At the last limit a source no longer says that it gave up, so what was not read passed for different.

**Fix.** It is made only once more. The longer waits are for entries that no other source has, and a bisection needs none.

**Cost.** Such a mirror adds 25 s to a scan. A copy that needs over 15 s for one tile of its last chunk is reported as unread, as in 0.6.0.

**Test.** `TestAScansBisectionGivesACopyThatTricklesOneMoreTry` in `internal/provenlog`.
