# A freed id that is a number cannot come back (open)

**Found by** a model acting as tester of [the fix for freed ids](desk-freed-id-stops-a-holders-reconciling.md), with random ids on the real programs.

**How it shows.** A holder with no organisation is imported under the id `112`, and leaves. A dump gives `112` to an organisation, and a later one gives it back. Every `reconcile` then exits 2, and the export has `ID-` and 16 digits. The holder's numbers and fields follow the dump.

**Cause.** The first dump frees the handle, and only an import can make a number a handle. An export reads an id from the rows only for a holder that was enrolled, or goes by its organisation's key.

**Why it is open.** If the handle stayed, the id would name the wrong holder meanwhile, which is worse. That is what 0.13.0 does.

**Test.** `TestKnownIssueAFreedNumericIDCannotComeBack`.

## In 0.15.0

The run [asks](../reconcile-asks-who-is-who.md), and the rows of a holder with a made-up handle can state its id: `TestAFreedNumericIDComesBack`.
