# An import stops until each loss and each personal field is named

## The problem

An import happens once, into a public log that cannot forget. Release 0.3.0 cut long fields and left out orphans with a
line in a report of thousands, and published `e-mail`, `phone` and `auth` without a word. A plain dump cut between two
objects imported as if whole.

## Options

The figures are from LACNIC's files of July 2021 (80,457 rows, 467,667 objects) and AFRINIC's of May 2026.

| Question | Option | Result |
|---|---|---|
| How to accept | One `--force` | Not built: accepting five orphans would also publish passwords |
| | A flag that names each loss and field | Chosen |
| What is personal | By name only | Misses `changed: jo@example.net 20210630` and addresses in `remarks` |
| | Any e-mail address in any value | Stops LACNIC's dump for 1 of 462,584 `city` values. `--omit city` drops all the others, and `--publish city` teaches operators to accept blindly |
| | By name, or addresses in at least 1 value of 10,000 | Chosen. Rarer ones are listed by line. The threshold is a judgement, not a measurement |
| A cut dump | Stop on any held row without an object of its exact range | Would stop a delegated file with a few objects added by hand, and our own exports, which write a run of AS numbers as one object for each |
| | Stop on held rows that no object touches, once 10 rows have one | Chosen. The whole LACNIC dump leaves 0 rows untouched; cut at line 2,000,000 it stops |
| | An end mark | Added to our exports. Other producers have none |

Objects of other classes (`route`, `person`) are counted by class and need no flag: the registry keeps no such data, and
every full dump has them.

Both registries' files give the same manifest hash as in 0.3.0, with no flag.

## Who wrote a field

Exports must tell an imported `org` or `source` from one that a holder wrote. The first guess was that an imported field
carries its record's creation stamp. It carries the zero stamp until it is edited, and the exporter goes by that. Refusing
such edits at the leader was the other option, but it would not mend fields that are already in a log.
