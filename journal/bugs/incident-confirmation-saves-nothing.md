# A dispute that only confirmed a change did not save it

**Found by** a model acting as tester of the incident tools, as a lead.

**How it showed.** With a key ruled stolen by hand, its owner's `dispute --mine N` was taken, and N still fell.

**Cause.** Exceptions were worked out only for the thefts in the same file, and only from that file's date.

**Fix.** A confirmation asks for an exception to each theft of its holder's keys in the ruling too, and waits for `--accept`. If a
confirmed change falls all the same, as when the same step first rules the key stolen, `rule` says so.

**Test.** `TestAConfirmationSavesAChangeOfAKeyThatIsRuledStolen`.

**Cost.** None.
