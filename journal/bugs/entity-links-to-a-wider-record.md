# RDAP's entity listed networks whose self links led to another

**Found by** a model acting as tester of the clients and readers.

**How it showed.** One holding's record spanned two holdings. The entity listed both, and each link gave the wider record.

**Cause.** The entity was written from the holdings alone. WHOIS's `-i org` read their records, but not an imported one, which may span several holders.

**Fix.** From wording 11 both use `Reading.Held`, which cuts an imported record to its holder's run, as a lookup does.

**Test.** `TestAnEntityListsOnceTheRecordThatStandsForTwoHoldings`, seen failing, and `TestAnEntityWithLargeRecordsHasEachNetworkOnOnePage`.

**Cost.** An entity has a proof for each holding, and its page ends once those pass 1 MiB. One in an older wording lacks them, so `verify` gives it status 3.
