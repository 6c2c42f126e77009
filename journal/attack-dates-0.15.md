# Attack on the dates of dumps and on `--own-source`, before 0.15.0

A model that had not written them tried [the holder that keeps a dump's age](the-age-of-a-dump.md), and the import's question about sources, on the real programs.

## Found

| Bug | Test, seen failing |
|---|---|
| The holder could be claimed. Every later run with a new date then stopped, and asked for the registrar's key, which did not help. | `TestNoClaimTakesTheHolderThatKeepsTheDates` |
| Any `--own-source`, even a mistyped one, ended the question about sources. With `--accept-loss other-source`, all the registry's own routes were then left out. | `TestOneNetworkOfAnotherSourceDoesNotMakeItsRoutesCount` |
| A class in two files counted each file's older objects against that file's own newest date. An old file passed, and a route of the newest day stopped a run. | `TestAClassInTwoFilesIsAsOldAsItWouldBeInOne` |
| An organisation's key could be the holder's name, and `reconcile` asked whether the two were one. | `TestNoDumpCanNameTheHolderThatKeepsTheDates` |
| After a transfer to the holder, the RPSL export had it, and no import took that export. | `TestNumbersAtTheHolderThatKeepsTheDatesDoNotSpoilAnExport` |

## What held

- Six daily dumps with creations and deletions needed only the custodian's key, and no consent about age. Two older ones were then refused.
- A registry that 0.14.0 founded was asked once. It then followed a deletion with the custodian's key, and refused the dump from before that.
- After a recovery that voids a run, the same dump is followed again, with its dates.
- If the holder is renamed, the next run asks, and enrols another.
- An export with networks of three sources was imported, and reconciled with no change. Once the pool had a `source`, both asked for `--own-source`.

## Left as it is

- The run stops if a file's newest object was deleted and nothing newer was written. That file can be the same as an old one.
- Of two files with one class, a new one hides an old one.
- A job may name a second source that has only routes. If that source gains a network, the name answers the question, and the first source's routes count as another's. With `--accept-loss other-source`, only the check for large losses then stops the run.
- If the registrar changes the holder's `other-registry` and leaves its handle, every run that changes something asks until that is undone.
- `custodian bind` counts the holder, and WHOIS says that its numbers have left for `olddb`. A transfer to it is logged as one to that registry.
