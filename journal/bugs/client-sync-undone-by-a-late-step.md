# Three kinds of unknown step still undid a later sync

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** A sync ended with status 3, a second exited 0, and then the first one's requests arrived. A record that crossed a pruned one appeared,
a field that `--empty-cells keep` had kept went, and so did a record that the second run had listed as kept.

**Cause.** A creation was taken for doomed if it crossed any record, even one that the same plan deletes. Kept cells were dropped from the rows before
they were compared with the notes, and unlisted records were never compared.

**Fix.** Only a record that stays dooms a creation, and the pair of steps that overtakes one follows the deletions. A kept field or record is written again if a noted step would remove it.

Overtaking every noted step to whatever the run leaves alone was rejected. A run of another file that is still going has its steps in the notes too, and its saved values would be put back.

**Partly undone.** Writing a kept field or record again had the same fault: see [client-sync-revives-a-saved-deletion](client-sync-revives-a-saved-deletion.md). Those two kinds are now kept out with [equal stamps](../equal-stamps.md).

**Test.** `TestLateStepCreatesNothingAcrossAPrunedRecord`, and `TestLateStepRemovesNothingThatASyncKept` for those two.
