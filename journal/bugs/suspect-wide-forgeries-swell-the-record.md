# Wide forgeries swelled a record's draft until nobody could read it

**Found by** a model acting as tester of the leads of a code review (`suspect-wide-forgeries-swell-the-record`).

**How it showed.** An intruder passed a /32 to and fro 1,150 times, and each verdict listed 500 skipped ranges. After the fence the draft had 34.6 MB, over the 32 MiB that any trustee's command reads. Writes stayed stopped.

**Cause.** The briefing was bounded by the number of verdicts, and not by their bytes. The holders' proofs in it had no bound at all. The record was measured before the briefing was added.

**Fix.** Each part of a briefing has a limit in bytes, so no log can make it pass 3.1 MiB before encoding. Past 2.5 MiB of verdicts it gives only their count, as it did past 50,000. The finished draft is read back by the trustees' parser before it is saved. See [the trial before the fence](../preflight.md).

**Test.** `TestEveryRecoveryThatPassesItsTrialCanFinish`, in `internal/incident/preflight`.

**Cost.** After such a flood, a trustee who signs offline sees only the count. One who checks sees everything, as before.
