# A command reports its earlier run, which was settled from another memory

**Found by** a model that fixed the notes of changes in doubt, and left a failing test.

**How it shows.** `contact remove` ends as unknown. It is settled on another machine, and the key is added again there. The same command on the first machine then reports the old entry, and the key stays.

## Why the command cannot choose

In both of these histories the removal is saved, its reply is lost, another machine adds the key again, and the first machine runs the command once more.

1. Somebody ran `change submit` on a copy of the file in between. The last run is a new request, and must make a second change.
2. Nobody did. The last run is the retry that status 3 asks for, and is promised to make none.

Submitting a saved change again logs nothing. So the log, the first machine's memory and the command line are the same in both, and need opposite answers. A replica that remembered such submissions could not tell one whose reply arrived from one whose reply was lost too.
Only the user knows, and says so with `--afresh`.

**Fix.** The intent is unknowable, but status 0 was wrong. A rerun whose change is saved reads the history since. If an entry has written to the same thing, it prints the receipt, exits 4 and names `--afresh`. So does a rerun of an erasure, if that contact's details have been filed again. The note stays, so a script that retries until it succeeds undoes nothing.

**Test.** `TestARerunDoesNotSucceedOnAnEarlierRunThatWasUndoneElsewhere`.
