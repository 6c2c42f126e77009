# A first watch missed numbers that were stolen before it

**Found by** a model that listed the known bugs from the manual and the journal. A test showed it before 0.14.0.

**How it shows.** An intruder logs a sale that the holder did not sign, and serves the state with it. The holder then begins to watch. Neither that sale nor the thief's resale is reported.

**Cause.** A first watch takes its numbers from a lookup, and begins at the present. Its [keys](suspect-q25-first-watch-counts-a-planted-key.md) are checked against the log, and its numbers are not.

**Fix.** `client/watch/thefts.go`. The reading that checks the keys also follows the holder's numbers: what the import, the pool and purchases gave it, less what it signed away. Each sale is judged by the keys and thresholds of its own entry. One that lacks them is reported, and so is a transfer of those numbers in another's name. The numbers are watched, even if they left by no entry at all. A position with keys is saved only once those reports are taken.

**Test.** `TestAFirstWatchReportsNumbersStolenBeforeIt`, `TestAFirstWatchFollowsNumbersThatLeftWithoutTheHoldersName` and `TestAnEarlierTheftIsReportedUntilItIsTaken`, seen failing. `TestAFirstWatchTakesNoHonestSaleForATheft` guards the other side.

**Cost.** A first watch checks the signatures of the holder's sales since the last recovery, and can print events from before its start. `--relist` and `--from INDEX` do not look back, or they would undo `--drop`.

**Rejected.** Running the watch's own filter from entry 0. It errs towards flagging, and so could mark an honest sale of years ago.

**What it cannot tell.** A sale that the holder's keys signed is taken for honest, though a key was stolen or the sale was logged again. `--from 0` puts each to the holder. Numbers in a transfer that a recovery has judged are left to the registry's list, since the watch learns what each recovery set aside, and not what a later ruling let stand.
