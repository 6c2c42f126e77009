# A replica that was behind by large entries never caught up on a modest link

**Found by** a model acting as tester of the core.

**How it showed.** It lacked 45 MB of records, and had 4 Mbit/s. After 600 s it had no new entry, and had read them several times over.

**Cause.** The replica's HTTP client ended every request after a minute, whatever limit the catch-up had learned. The bundles share the link, so all failed together.

**Fix.** That limit is gone. Each call has its own, and no other client of the product has one. Doubling alone took 372 s in the tester's trial, so a request to the replica that made the offer now goes on while bytes come for any of its bundles, [once the other copies have failed](core-one-thin-link-holds-a-catch-up.md). A mirror may trickle on purpose, and keeps the doubling limit. The bundles of a try that fails are still not kept.

**Test.** `TestCatchUpGoesOnWhileEntriesArrive`.
