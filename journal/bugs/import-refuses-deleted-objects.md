# An import refused IRRd's deleted objects, and no flag helped

**Found by** a model that compared the product with outside programs and standards. Release 0.14.0 has it.

**How it showed.** `*xxte:` gave two conflicts, which asked about a stray empty line.

**Cause.** The `*` is no part of a name, so the next line was taken for a class.

**Fix.** Such an object is counted, and left out with `--accept-loss deleted-objects`.

**Test.** `TestNothingIsLostUnlessThatLossIsNamed`.
