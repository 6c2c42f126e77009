# A thief's handle was taken for the start of an honest key

**Found by** a model tester of the fixes, as `rulings2-key-question-takes-a-handle-for-digits`.

**How it showed.** `explain key:HANDLE --rule stolen` ruled an honest member's key stolen, since the thief's handle was its first digits.

**Cause.** Keys had their own order of readings, which the resolver's first version missed. No fix caused it.

**Fix.** Digits that are also a handle are refused, in `explain` and in `rule`.

**Test.** `TestDigitsThatAreAlsoAHandleNameNoKey`.
