# A test's round reached only a quorum that chance picked

**Found by** a model that ran `make test` on two cores.

**How it showed.** `TestASaleIsDatedByWitnessesThatAreSlowerThanThoseWhoCannot` failed once, for want of witnesses. It needs ten named witnesses to have the last round.

**Cause.** By reading: `Intruder.Cosign` returns at a quorum and drops the other calls, so up to 15 witnesses and a mirror may lack the round. Any test that then names a witness or a mirror was open to that.

**Fix.** The tests of recovery and the end-to-end tests use `CosignEverywhere`, which lets every cosigner finish its try. The drills and fault tests keep `Cosign`.
