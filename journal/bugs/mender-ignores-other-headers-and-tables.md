# A lost header or block table lost entries that the file still held

**Found by** a model that read the mender while listing the known bugs. The model that fixed
`replay-one-lost-entry-takes-the-chunk` reproduced it.

**How it showed.** One copy lost the first sector of a segment, or the sector with a block table. Any damage in the other copy was
then a hole. In an only copy, one flipped bit of the table lost 4,096 entries.

**Cause.** Each copy was read only by its own header and table.

**Fix.** A rescue also reads each copy under the others' headers and tables, since honest copies mostly have the same layout, and
under a table measured from the blocks' own lengths. A header that every copy has lost is not rebuilt.

**Test.** `TestOnlyTilesThatNoCopyHoldsAreMissing`.
