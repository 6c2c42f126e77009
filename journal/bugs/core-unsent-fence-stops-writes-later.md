# One honest signature on an abandoned fence lets two stolen keys stop writes months later (open)

**Found by** a model acting as tester (`core-unsent-fence-stops-writes-later`).

**How it showed.** A trustee signed an upkeep's fence, and the upkeep was given up. 90 days later two stolen keys completed it, and every witness took it.

**Cause.** Nothing that a trustee signs in a fence has a date.

**Fix.** None yet. Any fix changes what trustees sign, so it must be attacked first: [the design](../lapsing-fence.md). Until then, run an upkeep after giving up a proposal that a trustee has signed.

**Test.** `TestKnownIssueAFenceThatWasNeverSentStopsWritesMonthsLater`.
