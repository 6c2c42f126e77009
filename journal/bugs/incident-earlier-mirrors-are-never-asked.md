# A recovery never asked the mirrors that an upkeep had dropped

**Found by** a model acting as tester of the tools of an incident, which left it as a lead.

**How it showed.** In two ways. A document that only those mirrors held was called missing. And if an upkeep to new mirrors never opened and the replicas were lost, `recover` fenced and was then refused, though the dropped mirrors had the whole log.

**Cause.** Only the newest epoch's mirrors were sources.

**Fix.** While [the witnesses show](seed-long-retired-mirrors-block-a-cut.md) that the upkeep has not opened, the dropped ones are sources like any mirror. If a document is still missing or unread at the end of a recovery, the mirrors of all earlier epochs get the new record, and those that take it are asked.

One that does not take it leaves no document unread. Retired mirrors should be gone, and each would otherwise need `--skip-mirror` for ever.

The first version worked only at an IP address: no request was signed for a dropped mirror under a host name or behind a proxy. An audit or a recovery now signs for one as a replica does, with that mirror's key in each request. That takes a URL which a record has, and not only the trust file.

**Cost.** With a missing document, one call to each retired mirror. In the first case, a dropped mirror that is down must be skipped before anything is given up.

**Test.** `TestARecoveryReadsTheMirrorsThatAnUnopenedUpkeepDropped` and `TestARecoveryFindsADocumentThatOnlyAnEarlierUpkeepsMirrorsHold`, both seen failing.

**Not tried.** Two unopened upkeeps in a row. A plain audit asks no retired mirror for documents, and rightly says that the present nodes lack them.
