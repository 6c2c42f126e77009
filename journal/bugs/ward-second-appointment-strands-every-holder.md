# A second appointment left every holder to a retired custodian

**Found by** a model that tested the repair of a [former custodian's key](depot-recovery-revives-a-retired-custodian.md). 0.13.0 shows it too.

**How it showed.** Two appointments were drafted, and then both were submitted. The first one's key signed for every unclaimed holder, and the second's for none. `custodian bind` had nothing to do, `reconcile` took every holder for a member, and an audit exited 0.

**Cause.** The second wrote `custodian-keys` without the first one's key, which then counted as each holder's own. `custodian submit` checks that list only against the file's own proofs.

**Fix.** The leader refuses an order that names custodians and leaves out the present one. A registry that it has struck is mended by appointing the forgotten key, and then the right one.

**Cost.** Taking the present key off the list on purpose takes two orders. Former keys can still be left out, since that is how a wrong one is removed. A leader of 0.13.0 or earlier, or a stolen log key, can still log such an order, and no audit lists it.

**Test.** `TestAnAppointmentCannotForgetTheOneBeforeIt`, seen failing.
