# An organisation that `reconcile` brought in was proven not to exist

**Found by** a model acting as tester of a pilot with a custodian.

**How it showed.** Lookups denied its key, and after a claim the export lacked it too.

**Cause.** A key was found only in an imported holder's identity, which an enrolment cannot have.

**Fix.** The key is the new holder's handle, and the id its `custody-id`. An export believes a key that is the handle.

**Test.** `TestAnOrganisationIsOneHolderWithOrWithoutNumbers`.

**Cost.** Such a holder is no longer found by its id.

**Later.** The same was [mended](organisation-key-proven-absent.md) for a holder that the registry had before its organisation.
