# What an import does not keep

An import is permanent, and the manual said that it stops at each loss. It did not. Losses were handled in three ways: findings with consent,
classes with their own count, and stray personal lines with a count and no consent. Attributes of routes, control characters and other character sets
had none. A comparison with other registries' dumps showed that.

Now all go through `loader.count`, which gives the report's `losses` and the conflicts. `reconcile` reads files with the same code, so it asks the same.
With the new flags, LACNIC's files of July 2021 gave the manifest that 0.14.0 gave, before free rows lost their records. They need
`--charset utf-8,windows-1252 --accept-loss bad-values,personal-lines,unmarked-end`. AFRINIC's delegated file needs no flag. Saved manifests are read as before.

## Character sets

| Option | Outcome |
|---|---|
| Keep Windows-1252 as the fallback, with a note | Rejected: the default would still garble Cyrillic for good. |
| Detect the set | Rejected: a value has a few bytes, and most are valid in most sets. |
| One set for the whole file | Not enough. LACNIC's dump has 150,493 lines in Latin-1 and 95 in UTF-8. |
| One set, or `utf-8,` and one set | Chosen |

A line that has UTF-8 characters and would be read in another set is a loss of its own. So `--charset latin1` stops at those 95 lines, and shows one garbled.
No program can see that Windows-1251 was named as 1252, so the report prints the first line as it was read.

## A cut dump

Nothing in the bytes tells a whole dump from one that stops between two objects. Gzip does not either: a producer that fails inside a pipe leaves a valid file.
Only the producer knows, so the import asks. It does not ask about 100 objects or fewer, since files written by hand would all need the flag, and a person can see their end.
A large dump that was cut to so few passes, and the report's count is then the only sign. `reconcile` asks only if an object would be deleted, since its next run brings what was cut off.

## Free rows

Each allocation from the middle of a record cuts it. See [the bug](bugs/sparse-allocations-are-refused.md).

| Option | Outcome |
|---|---|
| New rules that drop the pool's record at its first cut | Not built: it needs a new version, and forgets that the rest was `reserved`. |
| `transfer` deletes the record first | Not built: programs that use the API would not. |
| No record for any `available` row | Not built. Registries spell such a row differently: AFRINIC has `ZZ` and a last bar, and LACNIC neither. Nothing would remember which. |
| No record for wide ones, and an export spells them as the narrow ones are | Chosen |

The first build dropped records whatever the spelling, and a sample that mixes two no longer came out as it went in. Such a file now keeps all its records.

LACNIC's 80,457 rows come out unchanged. A registry founded on AFRINIC's file of October 2024, less its one faulty row, and reconciled with that of May 2026, exports exactly those 19,286 rows.

What remains: `reserved` rows and members' own records can still be cut up to the limit. If a later dump joins two wide free rows, an export may still give two.
A file whose free rows are all wide comes out with `ZZ`.

## Two objects of one range

An order was once seen to leave two `inetnum` objects of one range in an export. It needs no order: a piece of one record can have the range of another.
The state then has both, and to write one would lose the other's fields. Real dumps have such pairs too. The export writes the smaller name last, and an import makes the last the record,
so nothing was changed. `TestOfTwoObjectsWithOneRangeTheLastIsALookupsAnswer` holds that.
