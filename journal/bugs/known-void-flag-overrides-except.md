# `--irregular void` voided a change that the ruling excepted

**Found by** a model reproducing known issues.

**How it showed.** A ruling voided a stretch and excepted one enrolment. With `--irregular void` the record lost the exception, and the holder was gone.

**Cause.** `decide` took only `keep` for kept, and `voidStretch` built the list of exceptions anew.

**Fix.** What the ruling's stretch excepts is kept, and stays in the list when the stretch is widened.

**Test.** `TestVoidingAllKeepsWhatTheRulingsOwnStretchExcepts` in `internal/e2e/irregular`.
