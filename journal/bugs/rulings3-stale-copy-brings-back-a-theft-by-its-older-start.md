# A stale copy brought back a theft by its older start

- **Found by** a model tester, as rulings3-stale-copy-brings-back-a-theft-by-its-older-start.
- **How it showed.** A theft was dated back, and then taken back. A copy with the first start passed, and an honest key was certified stolen.
- **Cause.** What was taken back was compared by name, and the name has the start.
- **Did a fix cause it?** No, but it is a hole in the fix that brought `--take-back`.
- **Fix.** The ledger says that the key is not stolen, from any start. It says the like of a stretch. See [the design](../rulings-as-decided.md).
- **Test.** incident/audit `TestWhatWasTakenBackDoesNotComeBackUnderAnOlderName`.
