# Under a record of version 1, outdated witnesses can lose a pause

**Found by** a model that listed the known bugs from the manual and the journal. A test showed it before 0.14.0.

**How it shows.** Three of seven witnesses refuse the call for holds, and two are down. A pause is confirmed, with a warning that it could be lost. The replicas are then restored while the two witnesses that kept it are down, and the pause is gone. The test's witnesses are mocks.

**Cause.** Under such a record a refusal counts as an answer, or no registry with witnesses of 0.7.0 could pause at all.

**Untried.** To report such a pause as unconfirmed would keep the promise. A new leader would still have to write without hearing a witness that kept it. An upkeep to version 2 ends this.

**Fix.** From 0.15.0 no witness of 0.7.0 is supported, so a refusal counts as silence under every record.

**Test.** `TestWitnessesThatRefuseTheCallConfirmNoPause`.
