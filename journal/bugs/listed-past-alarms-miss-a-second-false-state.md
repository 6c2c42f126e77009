# `--past-alarms` misses a second false state if its round has a change (open)

**Found by** a model acting as tester of the stated limits, as `listed-past-alarms-miss-a-second-false-state`. It is what [an earlier fix](suspect-q66-past-alarms-miss-a-second-false-state.md) left, and the manual had called it a limit.

**How it shows.** After the alarm at a false seal, the intruder logs one valid change and seals yet another state. A monitor with `--past-alarms` raises no alarm.

**Cause.** The log has only the first false state's root, so nothing says what root the change should lead to.

**Why it is open.** The flag promises both to stop at every new false state and to pass what follows from an old one. While the intruder keeps the first state to itself, the two cases are the same to a monitor: a valid change between two hashes. No code was written. Two designs were weighed:

- *Fetch the false state, apply later changes to it, and raise an alarm if it is withheld.* Replicas serve their state only to each other, so this needs a new public call, and a monitor that loads a state of the intruder's choosing. The intruder then withholds it. That gives one more alarm, and the monitor that is started past it is as blind as today.
- *Raise an alarm at each such seal.* After any forgery that took effect, every round's seal is false. The monitor would exit at each honest change, as it does without the flag, and later forgeries would drown in those alarms.

The monitor warns of this as it starts. Followers refuse every false state, and a recovery replaces it.

**Test.** `TestKnownIssueAChangeHidesASecondFalseStateFromPastAlarms`, in place of a test that expected the silence.
