# An import garbled text in another character set, for good

**Found by** a model that compared the product with outside programs and standards. Release 0.14.0 has it.

**How it showed.** Windows-1251 text entered the log as `Ñåòü Ïðèìåð`, with no finding.

**Cause.** Every value that was not UTF-8 was taken for Windows-1252, and control characters, such as the escapes of ISO-2022-JP, became blanks.

**Fix.** Such a line is refused, and `--charset` names the set. [The design](../import-losses.md#character-sets).

**Test.** `TestNoCharacterSetIsGarbledInSilence`, `TestAFileThatMixesCharacterSetsNeedsBothNamed`.
