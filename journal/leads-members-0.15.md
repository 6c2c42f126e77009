# Leads on the members' commands, after 0.14.0

Each was tried by a model.

| Lead | Result |
|---|---|
| `1 234`, or `1,234` alone, is two members | Reproduced, also for providers, and [fixed](bugs/bare-digits-make-two-members.md) |
| A holder's key stops an order by submitting its draft first | Refuted on the real programs, for contacts, roles, thresholds, records, routes and AS sets: `TestAHolderThatSubmitsAnOrdersDraftFirstDoesNotStopIt`. A holder alone cannot submit a transfer. In three cases the order is refused with status 2, and has nothing left to act on: the copy has deleted the record or attached the evidence, or the holder has removed the contact that was to get a role. |
| `change show` labels a holder by a moved key | Reproduced offline, where the draft has no proof, and [fixed](bugs/offline-review-shows-a-moved-name.md). With a replica it showed the present handle already. |
| A local proxy that forwards plain HTTP passes the check for TLS | Reproduced. [Fixed](bugs/local-proxy-passes-plain-http.md) for a proxy that reports the scheme. For one that does not, no fix exists. |
| A phone number in `descr` is published | Reproduced, and [fixed](bugs/phone-number-in-free-text-is-published.md) |
| The client's wrong order of steps is elsewhere too | [Two more places](bugs/client-goes-back-for-an-instant.md), both fixed |
