# Which waits for a frozen cosigner are needed

**The problem.** One stopped process, of a witness or a mirror, added 20 to 45 s to a recovery's stop of writes, although a quorum had answered at once. No promise was broken, so no test saw it.

The scene is `cadastre-drill up --witnesses 7 --replicas 3`, a sitting, `rob`, and `recover --wait`. Two trustees attend. The third runs a plain `trustee check` in an empty directory, and sends the record back when that exits. One node gets SIGSTOP.

Each wait was put to one question: once a quorum has answered, could the silent node's answer change the outcome? A wait that ends in a timeout and goes on can be no part of a guarantee, since whoever delays a node for a second can delay it for a minute.

## Removed

Each time is read from the lines of a single run.

| Wait | Was | Why it is not needed | Now |
|---|---|---|---|
| A check looks for a fenced epoch's successor | 20 s, and 10 s for a frozen replica | Its verdict depends only on earlier epochs. A successor would show a draft to be stale, which `trustee sign` never asks. | Half a second for each. The whole wait only if the record's own epoch is unknown. |
| A base's piece is asked of the frozen mirror | 10 s | Any mirror's piece proves itself. | A mirror that missed the head's poll is asked last. |
| The mirrors' grace, for the vouches and for each step of publishing one | 2 s before the replay, and five times 2 s before a check or `attend` exits | A draft brings its vouches, and mirrors copy from each other. | None for such a mirror, unless the quorum needs it. |
| `replicas can start` came after the certificate was published and dropped mirrors were told | 2 s; longer if the frozen mirror was dropped, which was not run | The seed is whole before that. | It comes first. |
| The sources are opened again for the documents | 30 s | It matters only if a document is in no other source. | 3 s, and 30 s in the second look, which is made for just those. |
| The roll call for version 3, in the pass for each signature | 12 s each time, while the intruder writes | The first pass has decided what the trustees are shown. | Once for each run. |

Both programs ran side by side, three times, on a machine under a load of 150.

| Frozen | Seconds | 0.17.0 | Now |
|---|---|---|---|
| A witness, and no base | The check | 21.5, 22.0, 21.6 | 2.0, 2.5, 2.3 |
| | From the fence to `replicas can start` | 23.7, 23.9, 23.6 | 4.5, 5.0, 4.9 |
| A mirror | From a ready quorum to the fence | 24.8, 24.8, 24.7 | 1.7, 1.8, 1.8 |
| | The check | 42.9, 42.8, 42.7 | 1.6, 1.9, 1.8 |
| | From the fence to `replicas can start` | 47.0, 46.8, 46.7 | 3.6, 5.2, 4.7 |
| A mirror, once the record is drafted | From the opening until `recover` exits | 32.8, 32.9, 32.7 | 5.4, 5.7, 5.6 |

## Kept

| Wait | What the silent node could change |
|---|---|
| 20 s and 10 s in an epoch that someone else has fenced: `recover`, `audit`, `bases`, a follower | It may alone know the next record. These act on the newest epoch, with no record in hand that names it. `recover` would draft a rival. |
| 12 s before the first fence is drafted, until the registry has a record of version 3 | Whether the bases are carried on. Writes go on meanwhile. |
| 2 s for the vouches, with no draft in hand | It may alone show a base, if one of the quorum lies. That can save hours. |
| 20 s and 30 s, for a head in doubt, or entries or documents in no other source | What is kept, and what is given up. |
| Half a second at each poll of the head | More answers can shorten it. |

## Options that lost

- **A shorter grace for the mirrors** would be paid at every step too, and a slow honest mirror would lose it.
- **Remembering in the process who was silent** would also catch a mirror that freezes after the head's poll. It needs shared state, and a rule for forgetting. Such a mirror still costs the old graces.
- **A patient look beside the check,** as `attend` has. A check that is ready ends before that look does, so it seemed to change nothing. [An attack](attack-0.18-waits-and-service.md) brought it in, since a cold check and a person both take longer.

A wrong guess: that `attend`'s 10 s were one timeout, since a constant has that value. They were five graces in a row. The wait for a piece, and the repeated roll call, showed only once the first 20 s were gone.
