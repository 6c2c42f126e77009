# A holder that had bought part of a block back could not route the block

**Found by** a model acting as tester of routes, feeds and exports.

**How it showed.** Once the part had a record of its own, `route add` for the whole was refused as an overlap. In the other order the part could get no record.

**Cause.** A route makes the prefix's record live everywhere. Admission and the export asked whether the whole record had only routing, and not whether each piece had.

**Fix.** `Cell.Describes` judges a piece, for both. Validity is unchanged.

**Test.** `TestARouteLiesAcrossTheRecordOfAPartThatWasBoughtBack` and `TestAPieceWithOnlyRoutesIsNoRow`, both seen failing. The script exits 0.

**Cost.** None.
