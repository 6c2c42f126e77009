# A lapsed sale in a voided stretch was certified

**Found by** a model acting as tester (`rulings2-stretch-keeps-a-lapsed-sale`).

**How it showed.** The ruling voided a stretch, and kept the rest. A lapsed sale in the stretch stood.

**Cause.** No stretch takes a lapsed transfer, since only the witnesses' times show it. `"keep"` then covered it as one of the rest.

**Caused by a fix?** No. 0.18.0 has it too.

**Fix.** `"keep"` covers nothing that the stretch names. Such a change is undecided until the ruling voids or keeps it by index, or the stretch excepts it. A drafted record means what it did.

**Test.** `TestKeepingTheRestKeepsNoLapsedSaleInAVoidedStretch`.
