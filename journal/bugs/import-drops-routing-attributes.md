# An import dropped most attributes of routes, domains and sets with no count

**Found by** a model that compared the product with outside programs and standards. Release 0.14.0 has it.

**How it showed.** A route's `descr`, `member-of`, `holes` and `mnt-by` were gone, and the dry run said "0 left out".

**Cause.** Only the loss of whole objects was counted.

**Fix.** Each attribute, and each glue address, goes into [one count of losses](../import-losses.md), and needs `--accept-loss routing-attributes`.

**Test.** `TestEachAttributeThatARoutingObjectLosesIsCounted`.
