# Replacing an AS number's record ended its sets' short names

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** `record create --holding --replace` said that it left the set, and `bgpq4` then found none by its imported name.

**Cause.** The command emptied `as-set-aliases` with every other field.

**Fix.** From version 7, replacing or deleting the record leaves that field, as it leaves the sets. `as-set-aliases=` removes it. So does `--whole`, which wipes every field and still does not warn of this one.

**Test.** `TestReplacingARecordLeavesItsSetsShortName`.

**Cost.** None.

**This fix fell short:** see [the next](letter-whole-replacement-ends-a-short-name-unsaid.md).
