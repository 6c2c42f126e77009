# Before the fence, a trustee read "Nothing is undone" of a recovery that took a buyer's block away

**Found by** a model acting as tester, as `board-fence-screen-misses-what-a-hole-undoes`.

**How it showed.** ALPHA sold to BETA, and BETA to GAMMA. The first sale's entries were lost after the trustee had replayed them, and the ruling gave them up. Only the record's screen showed that GAMMA loses its block, and it called GAMMA's honest purchase a proven forgery.

**Cause.** A trustee's check went on from saved progress, and tried again only the entries which that progress had lacked. And a change that fails for want of a lost entry was judged as if the log were whole.

**Fix.** The check also tries all that the draft gives up, before it goes on from progress or from a stopover. See [Where an examination starts](../examination-bounds.md). A properly signed change that lacks only numbers or a record, after a newly lost entry, is now in doubt, as it is after a false seal.

**Test.** `TestATrusteeIsToldTheSameFromEveryStart` and `TestACheckAfterALoss` in `internal/e2e/sources`.

**Cost.** While a draft gives entries up, each turn of a waiting trustee asks for them. An intruder who destroys entries at every mirror can have its later unauthorized sales of others' numbers called doubtful, as it could with a false seal. They fall all the same.
