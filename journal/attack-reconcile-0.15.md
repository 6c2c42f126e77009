# An attack on `reconcile` and groups

A model that had not written them read the code, and tried it on the real programs, on one shared machine.

## Found

| Bug | How | Test, seen failing |
|---|---|---|
| A replica parted a group that had an expired change. | Reading what lies between a sender and the leader | `TestAChangeThatIsTooLateRefusesItsWholeGroup` |
| After a lost leader, a replica could leave one change in doubt among lasting refusals. A client sends that one again alone. | The same. It was shown only on that function. | `TestAReplicaNeverLeavesOnlyAPartOfAGroupToBeSentAgain` |
| A group awaited a wide change's turn in the name of its first change. That can be any holder's saved one, so a member could fill the queue. | Reading | `TestAGroupAwaitsItsTurnInTheNameOfItsWideChange` |
| [A reused numeric id](bugs/reused-numeric-id-leads-to-a-departed-holder.md) | 13 of 300 random histories | `TestAnIDThatCannotBeAHandleIsGivenOutAnyNumberOfTimes` |
| A run whose files left out a class, or gave it no usable date, erased that class's date. An old dump was then taken. | A test's date in the future, 2999, was one that no parser here reads, so it tested nothing. | `TestAnOldDumpBringsNothingBack` |

## Fixed later

An old dump brought a route back after the founding, and after runs with only the custodian's key, since neither could write the pool's `dump-dates`. [The dates have moved](the-age-of-a-dump.md).

## What held

- **Groups under faults.** Eight senders sent groups of up to 300 changes for 50 s, each with a document, and half with a last change that the rules refuse. The leader was killed or paused 11 times. Of 4,346 groups, each was saved whole or not at all, and a search of the disks for one refused kind's documents found none. `audit --scan` exited 0.
- **The same with one replica and all cosigners of 0.14.0.** All valid groups were saved, and the audit exited 0. Some refused groups were saved in part, as 0.14.0 does when it leads.
- **True answers.** 300 random histories had sales, reused and shifted ids, keys that change or end, late holds, and one file of answers for all runs. After the fix no holder had a second company's row, and no name led to another's holder. `TestTrueAnswersNeverGiveAHolderToAnotherCompany` keeps 24 such histories.
- **AFRINIC, from 2024 to 2026.** Ten runs were killed, two of them after saving some changes. The same 13 answers served the next, and the export had the file's rows. The file of 2024 was then refused as old.
- **A registry that 0.14.0 had reconciled** raised no question. With fresh ids, which 0.14.0 had passed over, one line answered all 2,893.

## The tests

Twenty conditions of identity, age and handles were taken out in turn, and the quick tests caught 16. Two that keep a member from stopping a run now have `TestNoMemberCanStopARunWithAQuestion`, and one was the date above. The fourth took an organisation with only a name for the departed holder of that id. Exports do not need that, so it is gone, and the run asks (`TestAnOrganisationThatIsOnlyANameIsAskedAbout`).

The removed tests required thresholds, finer rules of order, version 6's sets or partly admitted groups, all of which were meant to go. The harness answers questions by itself, but `wantNoDifference` and `takeAnswered` do not, so a question that comes again still fails a test.
