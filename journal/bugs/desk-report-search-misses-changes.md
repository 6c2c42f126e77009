# The report's search left out undone changes

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** `10.0.2.0 - 10.0.2.255` listed a theft, and not the resale of a part. A holder's id, `holder:ALPHA` and `10.0.2/24` found nothing, and `AS666` did not find a route with that origin.

**Cause.** The script cut a query at every blank, read fewer forms than the commands do, and compared numbers only with a change's range. Its data had no holders' ids.

**Fix.** It reads ranges with blanks, short prefixes, dotted AS numbers, `holder:` and `key:`. An AS number also matches those in a change's words. Each row has its parties' ids.

**Test.** `TestTheSearchFindsEachWayToWriteNumbersAndHolders`, seen failing. It runs the script in Node.

**Cost.** At most 26 bytes of the page for each party to a change. An origin that a change's words leave out is still not found.
