# A watch from 0 with --relist watched no imported numbers

**Found by** a model tester of release 0.17.0, as `clients-watch-from-0-with-relist-drops-imported-numbers`.

**How it showed.** An imported holder ran `watch --from 0 --relist`. Its position had no numbers, so a later theft in another holder's name was never printed.

**Cause.** The filter took the import's chunks only if its contacts had followed the whole log, and `--relist` replaces the contacts. The registry's list was no help, since holdings from the position on are left to the filter.

**Fix.** The filter takes a chunk's numbers whatever its contacts are. That also covers a bare index or a stored position inside the import. A chunk that an intruder logs later can only make it watch more.

**Test.** `TestRelistingFromTheStartWatchesImportedNumbers`, and `TestEveryWayToStartLearnsAllThatTheWholeLogShows`.
