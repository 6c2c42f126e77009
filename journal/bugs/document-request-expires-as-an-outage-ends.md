# A request for a document expired as an outage ended

**Found by** one failure of `TestOneUpkeepGivesAnOutdatedRegistryItsWritesBack`, on a loaded machine.

**How it showed.** `document get` ended with "the request has expired", just after a registry had started from old disks.

**Cause.** The client dates its request by the newest checkpoint, since its own clock may be wrong. If the witnesses cosign again between that look and the request, after over five minutes of silence, the date is too old.

**Fix.** After a refusal the client looks again, and signs once more if the checkpoint's time has moved by more than that window.

**Test.** `TestADocumentIsReadAsAnOutageEnds`.
