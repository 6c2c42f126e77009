# While the mirrors were down, a witness that refused every round counted as signing

**Found by** a model acting as tester of the cluster's fixes. No release had it.

**How it showed.** A witness's proxy refused every POST, and `status` said so. Once the mirrors and a replica stopped, it was shown as signing, with no error.

**Cause.** A [good health check](rounds-status-blames-unasked-witnesses.md) wiped out the failure of the last try.

**Fix.** It does so only after another check has failed, which shows that the checks can see that fault.

**Test.** `TestAHealthCheckHidesNoFailureThatItCannotSee`.

**Cost.** A witness that recovers between its last try and the first check keeps its error until a round asks it.
