# The RPSL export named a holder by a handle that it had given up

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** An imported holder changed its handle. The delegated file had the new one, and its objects kept the old one as `org`, which no object described.

**Cause.** An imported `org` was kept unless it was another holder's name today.

**Fix.** An imported holder's identity is the hash of its id, so the export can tell whom an `org` meant, and writes that holder's name of today.
Assignments had the same fault, and a worse one: whoever took the old handle, or a customer's name, became their `org`. A name that meant no holder now becomes a remark once a holder takes it.
The hash was a poor guide, and [the manifest replaced it](export-org-of-mixed-case-id.md).

**Test.** `TestAnExportFollowsAHoldersNewHandle` in `internal/exporter`.
