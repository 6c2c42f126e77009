# Exports and lookups drift from the old database

**Found by** models acting as testers of earlier releases. Each of these had been written down, and had no test. All were run again, and still show. None has had a new attempt at a fix.

| What happens | What stands in the way | Test |
|---|---|---|
| Wide free rows are not split or joined as in a later dump. | They have no record, and no change cuts or joins the pool's holdings. | `TestKnownIssueWideFreeRowsAreNotSplitAsInTheDump` |
| A founding stores `country: UK` as that field, and `reconcile` as a remark. Readers see a remark either way. | A leader refuses the value, and an import is meant to keep what it was given. | `TestKnownIssueABadValueIsStoredInTwoWays` |
| A set that is [renamed to its full name](spec-reconcile-gives-old-name-to-new-set.md) is exported under the old one. | The short name stays, since others' filters may use it. | `TestKnownIssueASetThatIsRenamedToItsFullNameIsExportedUnderTheOld` |
| Until the pool has a `source`, WHOIS and exports name different ones for a route. | An export reads the founding's rows, which no proof of an answer has. | `TestKnownIssueARouteHasAnotherSourceThanInAnExport` |
| A zone that is [written to a new file](zone-to-standard-output-keeps-its-serial.md) keeps its serial for new name servers. | Those are not in the log. | `TestKnownIssueAZoneInANewFileKeepsItsSerialForNewNameServers` |
| A hostile replica can show the [former holder of an id](desk-moved-id-names-the-wrong-holder.md), if that has no row. | The state has no index of the ids in rows, so nothing proves that another holder has it. | `TestKnownIssueAReplicaCanSuggestTheFormerHolderOfAnIDIfThatHasNoRow` |
| A member is found by an organisation's key from a later dump only while that is its handle. | A member can write that field alone, so it must not become a name. | `TestKnownIssueAMemberIsNotFoundByAKeyFromALaterDump` |
| With `--accept-loss gaps`, a hold [between the parts of a sale](late-hold-ends-a-route.md) leaves routes missing: 12 of 2,010 in the test. | Only a transfer that carries its records would do. | `TestKnownIssueAHoldBetweenThePartsOfALargeSaleLeavesRoutesMissing` |

A holder's feed is not found by an organisation's key either. That was not run again, and has no test.
