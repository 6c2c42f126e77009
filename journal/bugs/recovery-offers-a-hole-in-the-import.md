# A refusal offered to give up a part of the import, and with it all the rest

**Found by** a model that read the rules, as a [lead](../leads-0.14.md).

**How it showed.** One of 800 chunks of an import was in no source. The refusal offered the usual `give_up`, under which 289 entries were quarantined, and did not say that the founding can supply the chunk.

**Cause.** Each chunk is valid only after the one before. That is a rule, so it stays.

**Fix.** The refusal offers no such ruling. It names the founding's seed, which `init` can write again from the manifest, so no new kind of source was needed. Trustees who have lost those too can still write the ruling by hand.

**Test.** `TestNoRefusalOffersToGiveUpAPartOfTheImport`, seen failing.
