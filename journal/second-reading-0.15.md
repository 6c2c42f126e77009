# A second reading before 0.15.0

A model that wrote none of it read the test changes that nobody else had read, the new tests that could fail by timing, and the last fixes.

## Found

- **The alarm at a lapsed sale went by the quickest witnesses.** With 15 witnesses out of reach, an audit stopped waiting for the last nine, although their answers could stop a false alarm or raise a true one. It now waits just if they could: `TestSlowWitnessesAreAwaitedJustIfTheyCouldStopOrRaiseTheAlarmAtASale`.
- **The test of an abandoned partial seed raced.** The true seed usually appeared before the replica had looked. On a test's clock it now appears after hundreds of looks.

Reading found no fault in the vouched cuts, in the guard of `change again`, or in the finishing of 0.14.0's drafts.

## Are the tests as strict?

| Change | Finding |
|---|---|
| A trustee and a draft with no mirror | Looser on purpose: a trustee now signs such a draft if the registry has no mirror already. A founding, or dropping the last mirror, is still refused. Other tests show that no upkeep or recovery drafts one. |
| The busy worker, and the peer list | The worker's test asserts what was only a skip. The list's test tries both lists in both scenes. |
| Two flipped cases of a sync | Stricter: the run must now stop. Two cases still show that it goes on. |
| The drill's orders and tried ruling, the model's test of holes, the revival under rules 7 | Only the scenes changed. Every assertion is kept. |
| The scripts that were ported to Go | The site loss and the full majority keep their limits. The scene with no mirrors went with those registries' writes. No test now makes 12,000 sparse allocations on running nodes. |
| The fault tests | They lost only faults in the old kind of epoch, which takes no writes now. No limit, seed or load changed. No running nodes now recover an open round of that kind among liars: the simulation plays it, and `internal/e2e/formats` recovers stored ones. |
| The simulation | It lost one planted fault, of a rule that was deleted. |

## Timing

The new tests that use real time, processes, memory figures or small disks were run 10 to 40 times on a loaded machine, most also on two cores beside a busy loop. The upgrades of outdated registries were run three times. None failed.

`TestAResendPaysForTheSignaturesThatItAdds` needs its second request within five seconds of the first, as an older test beside it does. `TestAFullMajorityKeepsNoErasedData` takes 33 of its 65 seconds, of which 30 are a fixed interval.
