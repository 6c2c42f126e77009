# "Have every trustee sit" left every base with a bare quorum

**Found by** a model acting as tester of the trustees' mailbox (`board-five-sittings-hang-on-one-key`).

**How it showed.** Five trustees sat in turn. The bases had the signers 1 to 3, 2 to 4 and 3 to 5. A ruling on the third's key dropped them all, and the next check read the whole log.

**Cause.** A sitting started from the newest vouched base, and signed only later ones. So no base gained a signer once it had three.

**Fix.** If the newest base has a bare quorum without this trustee, the sitting starts from the base before, and signs the newest too.

**Not taken.** Starting from the newest base that this trustee has signed. A new trustee, or one who had missed a year, would then replay far more than one more signature needs.

**Test.** `TestOnceEveryTrusteeHasSatABaseOutlastsAnyOneKey`, in `internal/e2e/vouching`. Three tests there had a fourth trustee start from a base of three. They now use one of its signers, or expect the base before.

**Cost.** The fourth trustee of a round replays one more interval. In a registry's first round that is the whole log, as for the first three.
