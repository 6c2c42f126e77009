# A few passing errors from an honest mirror ended in "damaged", or in an offer to give entries up

**Found by** a model acting as tester of the replay.

**How it showed.** A mirror answered 503 to the first few requests for one tile. Some audits called it damaged. Others offered a
`give_up` for entries that it served later in the same run, with `unread` empty.

**Cause.** A read returned only its entries. That it had failed was kept in a map beside it, which the next success cleared. The
hole and the damage that had been concluded from the failure stayed.

**Fix.** Each read of a source is true, different or unread, and only a different one is damage. A hole is concluded only from
reads without haste, and a failure of one of those is never cleared. A bisection keeps the reason that it was cut short for. A
ruling does not give up entries whose read failed in this run. Reading the chunk again after a later success lost: a liar could
have it read for ever. So such a run is refused, and must be made again.

**Test.** `TestPassingErrorsAreNeitherDamageNorAReasonToGiveUp`.
