# The trustees passed on an erasure that was not logged yet

**Found by** a model acting as tester of the mirrors.

**How it showed.** A lying mirror listed an erasure at an index beyond the log. The trustees signed, the log key logged a forgery there, and every mirror deleted the data.

**Cause.** `draft` checked no line, and a mirror kept a statement for whatever came to that index later.

**Fix.** `draft` proves each line in a fully cosigned log, and names a mirror that lists others. A mirror keeps no statement that reaches beyond its saved log. A line also lapses once a later record's head ends before its index, which was a second way to the same loss.

**Tests.** `TestDraftTakesNoMirrorsWordForWhatIsSaved`, `TestStatementLicensesNoErasureThatIsLoggedLater`, `TestStatementLicensesNoErasureThatReplacesADroppedEntry`. `TestMirrorThatIsBehindDoesNotSayThatNoErasureWaits` asserted the bug, and now sends the statement again.

**Cost.** `draft` reads a tile for each erasure. A mirror that was behind needs another `send`.

A statement still names an erasure by its index. So one that 0.11.0 stored, or that was edited after `draft` and held back after the signing, is caught only by a trustee who compares the last entry that `sign` shows with the audit's head.
