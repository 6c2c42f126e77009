# `1,234` in a file of members was read as AS1 and AS234

**Found by** a model acting as tester of the clients and connectors of 0.13.0, as a [lead](../leads-0.14.md).

**Cause.** Commas part the words of a list, so a spreadsheet's column with thousands separators gave other numbers. Files of entries' indexes did the same.

**Fix.** A file of several lines is refused if one line is just such a number, with commas or, as a later tester found in other locales, with spaces that do not break. The error says how to write either meaning.

**Test.** `TestAColumnWithThousandsSeparatorsIsNotReadAsMoreNumbers`.

**Cost.** A line `174,701` in such a file now needs a blank after its comma. An argument, or a file of one line, is still a list, as is usual there.
