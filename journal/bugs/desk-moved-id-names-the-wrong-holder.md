# An id that a dump had moved named its former holder

**Found by** a model acting as tester of a registry's daily work. 0.13.0 has it in WHOIS and RDAP; no release has it in the commands.

**How it showed.** A dump gave a reconciled holder a new id, and a later one gave its old id to another. Lookups, WHOIS and RDAP of that id gave the first holder, and `transfer --to` allocated numbers to it.

**Cause.** A `custody-id` cannot change, and counted as a name for ever. The present id is in the rows' `delegated-tail`, which only the exporter read. Of two holders with one name, the last in order won.

**Fix.** The index of other names leaves out a `custody-id` if its holder's first row states another id, or another holder's first row states that one. It also leaves out a name that two have. The Go client checks the suggested holder's first row for itself.

**Test.** `TestAnIDThatHasMovedLeadsToNoFormerHolder` and `TestALookupBelievesNoSuggestionOfAnIDThatHasMoved`, seen failing. So was `TestTheIndexOfNamesReadsNoRowOfAHolderWhoseHandleIsItsID`, for the cost.

**Cost.** In a registry with a custodian, building the index reads one record for each holder that was enrolled by the custodian, or goes by its organisation's key. At first it read one for every holder: a model acting as tester saw the first miss at each checkpoint take 1 s with 100,000 holders, where it had taken 0.15 s. A lookup by a `custody-id` takes two more requests. An id that is only in rows finds nobody, and is denied as a handle.

**Left.** A hostile replica can still show the holder that was enrolled under an id, in WHOIS or RDAP, or to a client if that holder has no row.
