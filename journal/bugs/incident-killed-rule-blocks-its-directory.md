# After a killed `rule`, the same command failed until an audit

**Found by** a model acting as tester of the tools of an incident, which left it as a lead.

**How it showed.** "holds no state for its findings".

**Cause.** An audit saves its progress before its findings. If the findings had the file's ruling, `rule` took the rest of the directory to match them.

**Fix.** If it cannot open that case, it audits again, as it does when the rulings differ.

**Cost.** None. `explain` only reads, and still asks for an audit.

**Test.** `TestARuleThatWasKilledBetweenItsFilesCanBeRunAgain`, seen failing.
