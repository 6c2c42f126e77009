# Three things on the trustees' screens misled

**Found by** a model acting as a newcomer, in [its trial](../newcomer-trial.md), and by [the checks of promises](../promise-checks-0.17.md).

**How it showed.**

1. One holder was shown both a new key and `LEFT WITHOUT A KEY`.
2. Whoever followed the runbook read that the registrar's key "signed the forgery", and could not tell what would settle that.
3. The record's screen said `CHANGED` when a mirror had come or gone.

**Cause and fix.**

1. The effect was the ruling's alone. That was mended before this round, by `Impact.Rekey`.
2. The warning is true: in that scene the key did sign a forgery, and no ruling names it. Only a person knows whether the staff have reviewed its changes, so it stays. It now says that the key is replaced, and whom to ask what.
3. Whether the record is of version 3 depended on which cosigners answered. One that goes has had no effect since 0.18.0. One that came back after the fence could still raise the version when `recover` was run again,
   which would stop a trustee on an earlier release with writes fenced. `recover` now asks no more once the fence's proposal has said version 2. A mirror that comes back before the fence still gives a new proposal, which is asked anew.

**Test.** `TestACosignerThatAnswersOnlyAfterTheFenceDoesNotChangeTheProposedVersion` in `internal/incident/recovery`. The tests of `internal/e2e/board` cover the first.

**Cost.** Such a recovery drops its bases, as its proposal said.
