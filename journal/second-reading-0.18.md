# A second reading before 0.18.0

A model that wrote none of it read all that `faults`, `promises`, `rehearsal` and `simulation` have lost since d6a4d9b1, which is 0.14.0: assertions, cases, limits and faults. [An earlier reading](second-reading-0.15.md) had covered the changes up to 0.15.0, and this one agrees with it.

## Restored

When `bench incident` lost `--order`, its test lost three things.

| Lost | Now |
|---|---|
| A cold recovery whose trustees start only after the fence, with a plain `trustee check` | A third case of `TestAWholeIncidentEndsRightAndCountsEachPartysBytes`. Its replica is delivered its seed. The tests of `bench recover` start theirs from the directory. |
| That such a trustee pulls nothing before the fence but the files that it is handed, and does pull those | The same. The allowance of 1,024 bytes has grown by the fence's own size, since that now carries the proposal. |
| That the seed's `copies` name no node but the mirrors | In all three cases, and on the seed as `recover` wrote it. The old check ran in one, after the drill had edited that file. |

## Are the rest as strict?

| Change | Finding |
|---|---|
| The checker excused a marked cut in the old kind of epoch | Stricter: it excuses none. |
| Seven faults were skipped in such an epoch | Stricter: they always strike. |
| Four tests of that kind, and the upkeep that came too early for it | Gone with its writes, as the earlier reading says. The gate on a record's version has `TestAnUpkeepFencesNothingUntilEveryReplicaAndEnoughWitnessesKnowItsRecordsVersion`. |
| The rolling upgrade starts at the oldest rules that take writes, and not at the last but one | The same version, 7. |
| Torn writes and flipped bits pass over a `.reserve` file | Stricter: each now hits data. A reserve that holds junk has `TestAReplacementThatWasCutShortLeavesNoData`. |
| The simulation's honest leader gets five passes, and had four | A round has one more step, the mirrors' copy. It no longer gets that copy for free. |
| Its mirrors take any rival that the log key names | A stronger adversary. It also gained a promise, and a planted fault that breaks it. |
| It lost the planted fault of a mirror that compares only sizes | That rule is deleted. |
| The rehearsal's member no longer believes the registry's history | Stricter. |
| A tried ruling is withdrawn by an empty one | The scene follows the product. The verdicts are compared as before. |
| A sitting may exit with status 4 | Only that new command, on histories that have planted bad signatures. |

The scripts of `bench soak` keep no old disks, and no existing test uses one. No seed, rate, load or time limit changed. One new test is weak: that of the board's incident wants an update answered, and not saved. Its check of the final state counts whichever were.

## Three scenes that raced

Each was wrong about the state that it had set up, and the product was right. The stress was 10 to 28 copies of a test on one core of a loaded machine.

| Test | Cause | Change | Failures |
|---|---|---|---|
| `TestAReplicaThatRestartsAloneServesAFencedEpochsLastRound` | The harness gave the witnesses the last escrowed note that the leader had sent. Under starvation that was the later of two rounds. The replica served that, and the test waited for the earlier one's size. | It delivers the first note, lets no later one through, and wants exactly that size. | 12 of 280, each with the later note. Then none of that kind in 280. |
| `TestEarlierOfTwoOpenRoundsIsSavedByItself` | The mirror had cosigned both rounds before the test shut it off, so both were saved. | The later round's votes are kept from it from the start, and its own leader may still bring the earlier one's. The assertion is the same. | 22 of 72. Then none of 60, at a somewhat higher priority. |
| `TestACutGetsPastTwoOpeningsOnHeadsOfOneSize` | A mirror ended its first survey after the scene had split the witnesses, took one branch for its floor, and refused the other. | Every scene waits for that survey. | Once by chance, and at once when that mirror was held back. |

Under that stress a process can stand still for 10 s, and three of the later 280 runs failed for that. Two lost a connection. In one the leader changed in mid-scene, so the harness now lets the earlier round's votes through.

## Those changes, read by another

A model that wrote none of the changes above read them, and the hooks for `bench soak`.

| Change | Finding |
|---|---|
| The unheard round | As strict. The served size must still equal that of the one note that the witnesses got. Under starvation that may be the later round's. |
| The earlier of two rounds | As strict in what it is named for: the mirror never signs the later round, so the earlier is saved by itself or the test fails. Only the next leader must now do so with no further call to the mirror. |
| A scene waits for its mirrors' survey | As strict: no assertion or limit changed. |
| The rehearsal's allowance | **Looser for the member,** who is handed no fence and got its bytes too. It is 1,024 again. Stricter for the rest. |
| `Script`, `settle` and `harmDisk` | With no script, the same steps in the same order. |
| Copies are read back a few at a time | Only from some 400,000 entries on. Each is still read whole, though a later one has longer to catch up. |
