# The members' commands and the feeds were attacked before 0.15.0

A model that wrote none of these changes used them on the real programs, and read each test that they changed.

## Found and fixed

Each test was seen to fail.

| What went wrong | Fix | Test |
|---|---|---|
| A mistaken `record sync --prune` or `--empty-cells remove` ended unknown. The next run, without that flag, said that it kept the record and exited 0. The late step could then delete it. | An earlier sync's deletion, or its step on a listed record, stops a run that cannot put it right. | `TestASyncSendsNoEarlierStepThatItsFileCannotPutRight` |
| A run sent such a deletion again, and then could not make the record anew, since a value needed `--publish` or the registrar. It ended with the record deleted. | A value counts as put right only if this run could write it. | `TestASyncSendsNoEarlierStepThatTakesAValueWhichItCannotWriteAgain`, `TestASyncSendsNoEarlierDeletionOfARecordThatOnlyTheRegistrarCanMakeAgain` |
| With a full output, a `watch --exec` program that prints failed too. It was given the same event for ever, and no later one. | It prints into a pipe that takes everything. A child that outlives the watch can no longer print. | `TestAHookThatPrintsTakesItsEventAlthoughTheOutputIsBroken` |
| One witness with a round that was never saved stopped all filters while writes were stopped. It need not lie: a leader that dies leaves such a round. | The survey leaves out as many of the furthest witnesses as a quorum can spare. | `TestAFollowerGivesFiltersInAnOutageOnlyWhileTheWitnessesVouchForIt` |
| Any customer could stop its upstream's filters by adding another registry's set. `EXCEPT` was the only way on, and the log names at most 100 sets. | `-S` with this registry's name does without them all, as at IRRd. | `TestACustomersForeignSetStopsNoFilterThatAsksForThisSourceAlone` |

`bgpq4` selects sources even without `-S`, but only then does it first ask for their list. That is how the follower tells the two apart.

The follower's floor at a seal that is found ahead of its replay had no test. `TestASealThatIsFoundAheadOfTheReplayBecomesTheFloor` fails without that fix.

## Held

- Ten syncs of about 370 rows were killed in flight, six of them 0.14.0's. After each, further runs and the printed commands made the registry match. Unknown steps also settled after a hold, an upkeep and a recovery.
- The printed commands pass quotes and new lines as text, and lose no field that has no column.
- Filters went on with the mirrors down, and with the replica down. They stopped with half the witnesses down.
- `route compare` on three layouts of ASPAs, a zone's serial, and `key new` with and without a terminal.
- No value in LACNIC's dump passes for a phone number, but that dump has no `descr` or `remarks`.

## Left as it is

- Without a quorum of witnesses a follower gives no filters, since it cannot tell that from a lost link. Its files and proven answers go on.
- An identifier such as `CUST_0001234567`, or hours such as `0800-1700 0900-1300`, can pass for a phone number, which costs a `--publish`.
- A rerun of `as-set add` exits 4 after any later `remove` in that set, even of another member.
- If two refused rows cross one record, each prints its deletion, and the second is refused.
