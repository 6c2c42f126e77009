# WHOIS `-m` fails on one record with 360 edited parts, even with `limit=1`

**Found by** a model acting as tester of the clients.

**How it showed.** `-m` is refused as over 16 MiB, while `-M` answers in 200 KB. With 300 edits the tester measured 22 MB for `-m`, and 500 MB to verify it, against 240 MB in 0.6.0. A single address's answer took 2.5 to 5 times as long as in 0.6.0. For a range around the record 0.6.0 fails too, and for one across its edge it wrongly found no entries.

**Cause.** `outermost` calls `isInner` for each piece, each with a proof of the whole record, and a page cannot end within a name. Also, `appendPieces` decodes every piece for each lookup.

**Fix.** A page may end among the pieces of one name. Its next query then has `piece=`, the last that was dealt with. `-b` takes a proof for each piece too, and its pages end in the same way.
No release had written wording 4. Such a record takes about 25 pages of 1 MiB, and a lookup under it still decodes every piece.

**An idea that was not built** was to decide for all of a record's pieces from one proof. Another record may contain any one piece, so that takes a list of everything under the record, which has no bound.

**Test.** `TestARecordWithManyPiecesIsListedOverSeveralPages`. `TestEveryObjectInsideARangeIsListedOnce` also passed with pages of 3 and 12 KB, with and without `-b`.
