# A member who relied on a false seal was told only "unauthorized"

**Found by** a model acting as tester of the issues that the project had only suspected.

**How it showed.** An intruder sealed an old state in which a deleted record was alive, and the member edited it. After the recovery its notice, `watch`, `history` and `verify` all said `unauthorized, no-record`.

**Cause.** Only the audit's report and `explain` [knew of the doubt](known-k14-honest-change-called-a-forgery.md). The others print the verdict, which depends on no seal.

**Fix.** Wherever such a verdict is printed without findings, `Verdict.Caveat` adds that it is in doubt, and no forgery, if a false seal came before it. It shares `Fault.LacksState` with the audit. The text cannot say whether one did, and the certified class, which JSON gives, stays `unauthorized`. To put the first false seal in the record, every trustee would have to check every seal before signing.

**Test.** `TestAProperlySignedChangeIsNotJustCalledUnauthorized`.

**Cost.** None.

**Later,** [version 8](../rules-8.md#inapplicable) gave such a change a class of its own: `TestAChangeThatAFalseSealMisledIsNotCalledUnauthorized`. Verdicts that are certified already stay, with their caveat.
