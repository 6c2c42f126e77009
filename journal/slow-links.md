# Keeping slow links out of the write stop

## The problem

A fence cannot be lifted, and 0.14.0 moved most of a delivery behind it. A model that tested it with shaped links saw one replica at 4 Mbit/s stop writes for 25 s, and an operator at 10 Mbit/s for over 176 s. There were four causes:

- All replicas went through one queue of steps, and a piece was answered only once all five had it.
- A call that filled its socket [looked stalled](bugs/narrow-uplink-drops-healthy-replicas.md).
- The seed's other files crossed in the stop, uncompressed, and once for each replica. After an import the tail alone took 34 MB, beside a state of 14.6.
- A resumed run [sent the state again](bugs/resumed-recover-sends-the-whole-state.md).

## The design

- **A lane for each replica.** It takes the steps in order, at its own pace. A newer state replaces an older one that has not set out.
- **A gathering** joins the replicas that lack the same bytes, so that those cross the sender's link once.
- **A majority sets the pace.** Once it has a piece, or is ready for the fence, the rest get as long again and a second. One that misses that gets the rest by itself, and is not waited for again. A relay that misses most of the others is itself left out.
- **The other files go as blocks** of 64 KiB, known by their hashes. Before the fence `recover` writes the seed that the running log would give. A tail only grows, so its old blocks stay. A replica of 0.15.0 still gets a tar file.
- **If sending took over 5 s,** `recover` reads the log again before it fences, twice at most.

## Outcome

These are 200,000 records, 40 witnesses and five waiting replicas, with the trustees at hand and no other writes. `recover` and the fifth replica each had a network namespace, shaped by `tc tbf` with a queue of 200 ms. The stop ends with a saved enrolment. Both programs ran in turn, on a machine under a load of 50 to 120.

| | Stop, 0.14.0 | Stop, 104b593a | MB that the operator sent in it |
|---|---|---|---|
| No limit | 4.0, 2.6, 3.3 s | 2.0, 2.0, 1.8 s | 181; 1.8 |
| One replica at 4 Mbit/s | 13.9, 15.1, 13.7 s | 3.5, 3.4, 3.2 s | 150 to 165; 3.4 to 3.8 |
| The operator at 10 Mbit/s | 222, 222, 221 s | 2.4, 2.8, 2.5 s | 275; 1.8 |

Five of the six shaped runs of 0.14.0 exited with status 6, and every new run with 0. The fence comes later on the narrow link: after 26 s, against 9 to 12.

The stop no longer grows with the state or the tail, but it is not quite flat:

- With a slow replica, four start without the fifth. They then wait two leases, about 1.1 s, as after any loss of a disk. That wait is for safety, and stays.
- At 10 Mbit/s the record takes about 1 s to reach 43 cosigners.

## Each change by itself

Each was taken out in turn, in the tests' simulated network, with 19.5 MB of state and 5.2 MB of other files.

| Without | Then |
|---|---|
| Pulses | At 1 Mbit/s no replica gets its seed. |
| The window that starts at one piece | No difference, since that network drops no packet. It is kept for real queues, where it was not timed by itself. |
| The majority's pace | With one replica at 4 Mbit/s the fence waits 50 s, against 1. |
| Blocks ahead | 5.3 MB cross in the stop, against under 0.2. |
| Differences in a resumed run | 19.6 MB, against under 0.2. |

## Options that lost

- **Let the fence wait for the slow replica.** That saves the 1.1 s, since all five start together. But the intruder writes for as long as the slowest link needs: by arithmetic, 20 minutes at 4 million records.
- **Ask the socket what it has sent.** Only Linux tells, and a relay's buffer would pass for the replica.
- **Pulse on a timer.** A replica whose disk hangs would be waited for without end.

## A wrong guess

A grace of one second seemed enough for any gathering. On the loaded machine two replicas that had got nothing ahead missed the one for the state, and each cost the narrow link a copy of its own. That gathering now waits 3 s.

## Not done

Up to 4 MB of restored documents still cross in the stop, as do all of them in an epoch with no mirrors. Differences of the state cross once for each replica. Nothing was measured with members writing.
