# A forgotten `--omit` published a field of the first objects of a kind

**Found by** a model fixing the same disclosure in later objects. The model that fixed this one found two more: `--omit country`, and a field inside a folded duplicate.

**How it showed.** A registry was founded from rows and organisations with `--omit descr`. Its first `inetnum` came in a run without the flag, and `descr` entered the log.

**Cause.** The check took a kind with no objects to have had nothing omitted, though the flag covers all kinds. It also took `country` for a row's field, and did not look inside duplicates.

**Fix.** Only a registry with no RPSL object at all is exempt, and not for `country`. An import refuses to omit a field that no file has.

**Test.** `TestAForgottenOmitStopsAFieldThatNoStoredObjectShows` and `TestAForgottenOmitStopsAFieldThatOnlyNewObjectsHave`, seen failing. One case of the latter had asserted the bug.

**Cost.** The first objects of the second kind stop one run. A first fix exempted nothing, and so stopped a registry of rows for no gain.

**Later.** A model acting as tester of this fix showed two faults. Objects with no `source` could leave a registry looking like one of rows, so the field was still published. A `status` that is not the row's now shows an object too. And once every holder was claimed, `country` counted as new, which stopped an honest run. Members' records that are still as imported now count. `TestAForgottenOmitStopsThoughNoObjectHasASource` and `TestAFieldOfTheFoundingIsNotNewOnceAllHoldersAreClaimed` were seen failing.
