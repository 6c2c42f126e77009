# What a founding and a run were given

Four bugs had one cause: `reconcile` worked out from the present dump and the state what earlier runs had been given. It guessed the omitted fields from counts, the registry's own sources from the dump's networks, a delegated file's age from its rows, and a file's age from its class.

The holder that [keeps a dump's age](the-age-of-a-dump.md) now keeps all four. `dump-omitted` and `dump-sources` have a name on each line. `dump-dates` has more lines of its old shape, so earlier releases still read it.

## Options

Only the chosen ones were built.

| Problem | Option | Why not |
|---|---|---|
| Omitted fields | Ask for `--publish` in every run for a field that the founding lacked | That flag also lets e-mail addresses into the field. |
| Sources | Ask about each source that has networks and is not named | Nothing could then say that a source is not the registry's. It also misses a forgotten flag. |
| Sources | Keep every route that the dump has under another source | Anyone could keep a withdrawn route alive by registering it in an open source. |
| Stale file | Stop at a new object that is dated before the last dump | So is one whose change a hold refused, or a crash cut off. It also misses a file that only lacks new routes. |
| Stale file | Know a file by its name | Names have dates in them, and each trustee must get the same manifest. |
| Stale file | Know a file by its oldest object | That changes, so the kept names would grow without bound. |

Files of one class and source are instead put in the order of their dates. If no file gets older, no place in that order does. That alone passes a stale file that is still newer than a quiet neighbour's last one, so a file that has changed must also be as new as the newest of the last ones.

## What could not go

Earlier registries have kept no flags, so the count of fields stays for them. It also still asks before a field that is new to the registry. For sources they go by whether the run would end something, until a run has kept the names.

Dates and sources are written only by a run that changes something, names a new source, or is told to follow another number of files. Otherwise a registry's own export, whose header has today's date, would call for a change, and make yesterday's dump look old. So a file that was never followed, and is dated between the last change and the last run, passes.

## The test of the class

`TestAJobThatGoesWrongIsStoppedAndASoundOneNever` changes a database of five files for 10 days, with 3 seeds. Each day it tries a forgotten flag, a stray network, a cut file, and a stale copy of each file. All must stop, with large losses accepted, and the sound run must pass. It also passed with 8 seeds of 12 days.
