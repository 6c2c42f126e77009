# A lookup read the pool's id as AS0

**Found by** a model acting as tester of the suspected bugs.

**How it showed.** 64 zeros gave a proof that AS0 is not there.

**Cause.** A query was tried as a number first.

**Fix.** Exactly 64 hexadecimal digits are an id.

**Test.** `TestAnIDThatReadsAsANumberNamesItsHolder`.

**Cost.** None.
