# One sale changed the registry's name in its exports

**Found by** a model acting as tester of the suspected bugs.

**How it showed.** With as many rows of `north` as of `south`, a sale from the middle of a row changed the header and every default `source:`.

**Cause.** The name was that of most present rows, and a sale cuts a row in two.

**Fix.** It is counted over the founding's rows, as the importer counts it. A registry whose founding named none counts records, which a partial sale does not multiply. There a sale of a whole row can still tip a tie.

**Test.** `TestNoSaleRenamesTheRegistry`.

**Cost.** An export reads the import's own records of holdings again.
