# One flipped bit moved a theft to entry 0, and another cleared a false seal

**Found by** a model acting as tester of incidents.

**How it showed.** A bit flipped in the word `from` of `dates/since.json`, and `recover` quarantined all of a holder's changes for good. One in `seals.json` had the next audit exit 0 after a false seal.
The fixer's tests found the same in `findings.json`, a draft's kept ruling, the fence's `answers`, a trustee's ledger and its list of checks.

**Cause.** Those files had no checksum, and most damage leaves JSON or a line of hexadecimal well formed.

**Fix.** Each JSON object that a directory keeps ends in one envelope: the keys `logic` and `checksum`. So the files stay JSON of the same shape, which a header line would have ended. No one fault spoils both keys, so a file with neither is an earlier release's.

| File | Damaged | Of another logic |
|---|---|---|
| `seals.json`, `dates/since.json`, `ruling-tried.json`, `copy.pending`, `documents.tokens` | Worked out again | Worked out again |
| `drafts/*.decided` | An unsigned record is drafted again | The same, so that nobody signs [a root that workers got wrong](engine-workers-certify-a-wrong-state.md) |
| A draft's ruling | Its other copy, or the record, is taken | Read |
| `alarms.json`, `irregular.json` | Set aside, and the alarms are named in a warning | Read |
| `findings.json`, `answers` | Refused by name | Read |

Each alarm, and each line of a ledger or its checks, has its own checksum, since a person may delete one. A damaged line is refused by name.

Not covered: `review.jsonl`, and, outside an audit's directory, a watch's positions and a client's memory.

**Test.** `TestAFlippedBitInAnAuditsDirectoryChangesNoFinding`, `TestAFlippedBitInARecoverysDirectoryChangesNoRedraft`, `TestAWrongDraftOfAnEarlierReleaseIsNotSigned`, `TestNoFlippedBitInALedgerLetsATrusteeSignASecondRecord` and `TestNoFlippedBitHidesThatARecordWasFoundWrong`, all seen failing. `TestEveryFlippedBitIsHarmlessOrRefusedByName` tries each bit of the envelope.

**Cost.** In an earlier release's directory, the first audit dates each theft and downloads the documents again.
