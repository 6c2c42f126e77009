# `explain` took the first digits of a change's ID for an index

**Found by** a model tester of release 0.17.0, as `verdict-explain-reads-an-id-as-an-index`.

**How it showed.** With 12 decimal digits it failed, which broke the demo's test once in 280 runs and kept 0.18.0 from its release. With 8 in a long log it explained another entry, and exited 0. It is Q3.

**Cause.** `Ask` tried `ParseUint` first, and then nothing else.

**Fix.** [One resolver](../one-resolver.md) gives every reading. `explain` answers each, and `--rule void` refuses unless there is one. `entry:` and `change:` choose.

**Test.** `TestAChangeWhoseIDBeginsWithDecimalDigitsIsExplained`, and the seeded `TestAPrintedNameMeansItsObjectOrIsRefusedWithASpellingThatDoes`.
