# A change that was logged without a needed signature was reported as saved

Also `resubmit-calls-valid-change-undersigned`.

**Found by** a model acting as tester of the fixes to the client. It came with the fix for [the second signer](rules-second-signer-never-settles.md), and was never released.

**How it showed.** Two managers signed a change that lowers their threshold to 1. A hostile leader logged it with one signature and applied it. The command
exited 0, and the next recovery set the change aside. The other way round, a second submission of a sound change that raises the threshold exited 4.

**Cause.** The client judged the logged signatures by the present state. That comes after the change, and the leader seals it.

**Fix.** If the entry lies beyond the head that the client had before it sent the change, or the change was in doubt, any missing signature gives status 4.
That rests on nothing that the leader says. `change submit` first asks for the head, for at most 2 s. An older entry is judged by the contacts just before it, which
package `keyring` works out from signed history, as it does for a watch. For the pool it is enough that both the epoch's record and the state accept the signers.
History alone would not do for a new entry, since a leader can leave out the change that raised the threshold.

It costs a false status 4 for a clerk who races another, or whose holder's history takes over 5 s to read. One gap stays: if the change is submitted again after
a status 4, or by a colleague, a leader that also hides part of the history gets status 0. Only reading the whole log would close it.

**Test.** `TestLeaderThatDropsANeededSignatureGivesNoSuccess`, whose first form dropped a signature that was not needed, and `TestSavedChangeIsJudgedByTheContactsBeforeIt`.
