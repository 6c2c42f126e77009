# The manual's nginx answered 502 while its servers were up

**Found by** a model that checked the promises, once the outside recorder excused a 502 only if every server was down.

**How it showed.** After each server had been restarted, even one at a time, lookups got 502 for up to 10 s.

**Cause.** By default nginx tries no server that failed in the last 10 s, even if that leaves none.

**Fix.** The example also lists each server as a `backup` that is never shunned. Setting `max_fails=0` alone would have sent a share of all requests to a dead machine.

**Test.** `TestNginxAnswersAsSoonAsOneServerIsBack`, seen failing.
