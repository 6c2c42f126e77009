# An import dropped the members that join a set by `mbrs-by-ref`

**Found by** a model acting as tester of the formats and their standards.

**How it showed.** With `--omit mnt-by` or `--omit member-of`, the set lacked those members, and there was no finding.

**Cause.** Both attributes were read back from the record's fields, which are what is published. A comment before a continuation line, or a field that was shortened, lost members too.

**Fix.** The importer reads both from each line of the `aut-num`, and keeps them beside it.

**Test.** `TestMembersJoinByReferenceWhateverIsStoredOfThem`.

**Cost.** Such files now give another manifest hash. A registry with a custodian gets the members at its next `reconcile`. In any other, the set's holder must add them.
