# Promises of 0.4.0 that left the guides

By 0.11.0 the guides had dropped or weakened these promises, and the changelog explained that only in part, or not at all. A model compared them with the code before 0.13.0.
A test with a * was run for this. "Guide only" means that the row was not checked against the code or a test, so its judgement rests on the guide's word.

These still hold, and are back in the guides: a witness's clean stop, a skipped mirror's answer, a damaged draft, `history` of a key, outputs through links and pipes, two terminals and one ledger, no redirects,
private metrics, idle connections, the 32 KiB of a cosigner's reply in a round, and no taint from a failed read. The lock-out of a replaced replica was back already, with the exception below.

| 0.4.0 promised | What holds now | Shown by | Judgement |
|---|---|---|---|
| `cadastre` keeps within its memory | The collector aims at nine tenths of it. An audit or `export --since` can pass it. | `memory.Confine`, `TestKnownIssueACostHasNoBound` | Bug, known |
| `operator replace` locks out the old key | Also if every disk is lost, but not always while `--peer` names the key | `TestReplacedKeyStaysOutThoughEveryDiskIsLost`*, `TestOnlyThePeerListDecidesWhereNoReplacementCanBeKnown` | Bug, known |
| The JavaScript example makes all five checks | It forgot its checkpoint at a restart. | `TestJavaScriptDoesNotGoBackAfterARestart` | Bug, fixed |
| Processes may share a memory; a bad replica costs 2 s a read | A stopped process with the lock times out the others' calls. A refusal waits for open requests. | `TestStoppedProcessOnTheSameMemoryHoldsNoCallPastItsTimeout`*; api.md | Trade: passing the lock could show an older checkpoint |
| A round holds at most 16 MiB | About that: the change that crosses it still fits. consensus.md gives the limit. | `maxRoundBytes` | Trade, which costs users nothing |
| A witness has a checkpoint on disk before it replies | Its standing is. A power cut can cost the rings their last seconds. | `internal/witness/start.go` | Trade: one `fsync` a call, for coarser dates after a power cut |
| A witness keeps the last 3,600 checkpoints | In the new kind of epoch, the last of each second | `internal/witness/history.go` | Trade: quick rounds would shorten the hour |
| A mirror keeps a dropped branch, and never rewinds what it cosigned | Past 64 it keeps no copy of what can never be saved. A damaged chunk can take it lower after a recovery. | `TestLimitOnDeadBranchesStrandsNoMirrorThatVotes`*; mirror.md | Trade: the mirror would be stranded |
| Each replica is tried twice more | Tries are bounded by time, and a crowd past its limit does not retry | `failover.again` in `client` | Trade: retries multiply an overload |
| `holder bind` and a transfer stop before harm | Both gaps of 0.11.0 now have tests, and members.md makes no exception | `TestNoHistoryHidesARemovedKeyFromABinding`, `TestASaleWithNeitherFlagTakesNoLateAssignmentAlong` | Kept |
| All three builds give the same verdicts | signatures.md has one rule, with no exception for a build, and was left as it is | `TestEdgeCasesGetOneVerdictEverywhere`, by its name alone | Probably kept |
| A reply of 64 MiB breaks nothing | Every reply is cut off at its call's limit | `internal/witness/cosign/client.go`; the drill's `oversized` liar | Kept; the figure is the drill's |
| Stitching settles any 10 entries with two versions each | It can give up past about ten places close together | `maxGuesses` is 1,024; refusals.md | Probably the same bound, and a trade: the search is exponential |
| `explain` lists no innocent purchase as a forgery | Unknown: no test of that listing was found | Not checked | Open, so not restored |
| A notice says only what the signed roots bear out | That a `MOVED` range had another holder is the writer's word | Guide only: watching.md | Trade: the entries that would prove it are lost |
| Junk crowds out no forgery; memory stays near 2 GiB | None of another kind; a few GiB. `verdicts` has all. | Guide only: recovery-reference.md | The list is a trade. Wide changes are a known bug. |
| Importing an export gives the same registry | A held row with no object gains two fields | `TestASecondImportGainsNoFields` | Bug, fixed in 0.14.0 |
| A saved change comes back `saved`, however old | It can end as unknown while the replica searches; sending it again goes on | Guide only: replica.md | Trade: bounded work for a request |
| A refusal within 2 s in an outage | Later where rounds are slow | Guide only: replica.md | Trade: slow witnesses must not stop writes |
| Cosigners keep the first record for an epoch | One may follow a rival's chain | Guide only: refusals.md | Trade: a split would stop writes for good |
| `withheld` after 3 s; an alarm at the first forgery | Up to 30 s more; no change after a missing entry raises one | Guide only: recovery-reference.md | Trade against false alarms |
| An excluded tail is never applied | Nothing is excluded in an epoch that escrows | Guide only: trust.md | Trade: see [the head's rule](one-head-rule.md) |
| One line voids a flood of irregular changes | Not the kinds that may be honest | Guide only: irregular.md | Trade: it would void honest changes |
| A holder's keys cannot stop an order | They can by submitting its draft first, except `contact replace` | Guide only: members.md | Suspected bug, with a way round |
| All that a command prints is verified | Refusals, holds and most of `status` are not | Guide only: members.md | Trade: those have no proof |
| A rerun makes no second change | It does if a file that it names has changed | Guide only: members.md | Trade: that is another change |
| `watch` marks all quarantined changes | Of other holders' it lists about 500, and says if there are more | Guide only: watching.md | Trade against floods |
| `--from` with the printed position misses nothing | A large one needs its file, and warns if the numbers differ without it | Guide only: watching.md | Trade: it must fit in an argument |
| `verify` fails on any visible change; wording 1 verifies | A history can lack entries. Old wordings may exit 3, and are refused in later epochs. | Guide only: reading.md, limits.md | Trade: an old wording can hide facts, and a history has no proof of being whole |
| A backup's signer is a current registrar | The registry must still show the key. With no fresh answer the check warns. | Guide only: backup.md | Kept, but for a check offline |
