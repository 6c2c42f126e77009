# A named pipe in a copy hung `backup --from` and a node's `--seed`

**Found by** a model acting as tester of disks.

**How it showed.** With a pipe in place of `state`, `quarantine`, a pack or the list of erasures, the command waited for ever.

**Cause.** `durable.Copy` and the readers of the state and the erasures used a plain open.

**Fix.** They use `durable.OpenRegular`, which also refuses a link to a device. A copy takes no more bytes than the file had on opening, a state file at most 64 GiB, and a seed's verdicts only if they have the record's root.

**Test.** `TestCopyRefusesWhatCouldBlockOrNeverEnd`, `TestAPipeInASeedHoldsNoNodeUp`.
