# WHOIS gave an imported object another source than the export did

**Found by** a model that compared the product with outside programs and standards. Release 0.14.0 has it.

**How it showed.** WHOIS had the registry's name as `source`, and the imported one as a remark.

**Cause.** It could not tell an imported field from one that a holder wrote.

**Fix.** An answer now says which fields are as imported. For other objects, both use the pool's field `source`. [Until that is set they still differ](../wording-13.md#the-source).

**Test.** `TestAnObjectKeepsItsImportedSourceAndOthersHaveTheRegistrys`, `TestObjectsThatCameWithNoSourceHaveThePools`.
