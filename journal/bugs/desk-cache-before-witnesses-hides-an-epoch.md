# A stock cache before witnesses or mirrors hid a fence and a new epoch

**Found by** a model acting as tester of the clients and connectors. 0.13.0 shows it too.

**How it showed.** Varnish stood before the cosigners, with its defaults. For two minutes after a recovery, a lookup at an old replica gave the closed epoch's state with no warning. With every node up, `audit` exited 2 and `recover` was refused.

**Cause.** Replicas and followers give every reply a `Cache-Control`. Witnesses and mirrors gave most replies none, so the cache kept `GET /epochs`.

**Fix.** Their one port gives every reply `no-cache`, unless its handler says otherwise. The other servers that answer a GET are the replicas' private port and the workers, which stand behind no proxy, and the metrics.

**Cost.** One header. A cosigner of an earlier release still needs its cache turned off.

**Test.** `TestNoReplyLeavesItsCachingToAProxy`, seen failing. The tester's script now passes behind Varnish.
