# A first watch was blind while it read the log

**Found by** a model acting as tester of [the change](first-watch-believes-a-history.md) that made it read the log. No release has it.

**How it showed.** The reading takes long: 7 million entries took 20 s of processor time, so 600 million would take half an hour, or over an hour at 100 Mbit/s. In that time:

- No sale or recovery was told, even for holders with a stored position. `--relist`, which follows a recovery, did the same.
- A restart began at the new present, so a sale in between was never told.
- An outage of 2 s, an upkeep or a recovery ended the watch.

**Cause.** The check was a step of the start, which stores nothing and tries nothing twice.

**Fix.** `client/watch/interim.go`. The positions are stored first, without the keys that are still to be checked. The reading keeps its place through an outage or a new epoch, and begins again only if entries were given up.
After 2 s an interim watch reports by the holder's history, or failing that by the registry's list. The true watch then starts at the same place, and repeats only the events whose marks differ.

**Tests.** `TestAWatchThatIsStoppedWhileItChecksTheContactsLosesNoSale` and `TestAWatchTellsOfSalesAndRecoveriesWhileItChecksTheContacts`, both seen failing.

**Cost.** The contacts are shown twice. A run that is stopped before the check ends reads all again, and repeats its events. With `--once` there is an interim only past 2^22 entries, and four failures in a row end the run.

**Not changed.** Each member's first watch still takes the whole log from the mirrors. What many at once cost them was not measured.
