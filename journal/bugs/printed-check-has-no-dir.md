# The printed check left out the trustee's directory

**How it showed.** After the fence, `recover` printed `cadastre trustee check record --trust trust --key mine.key`. A trustee who had got ready, and typed that, began in an empty directory: the whole download and replay fell into the write stop.

**Cause.** Only the command that is printed before the fence had `--dir mine`.

**Fix.** Both have it, and the step says that it is the directory in which the trustee got ready.

**Test.** `TestATrusteeIsToldWhatARulingVoidsByNameAndWhatItLeavesStanding` reads the printed command, and `TestThePrintedCommandsLeadFromARulingToAMembersNewKey` runs it.
