# The mailbox: signed slots at the mirrors

**The problem.** A recovery by the manual took 17 hand-overs of files, and those after the fence fell inside the write stop. The mirrors are the only servers that every party already knows, and that the intruder does not control. One of the three may still be hostile, and so may an operator's key and two trustees.

The mailbox (`internal/node/mailbox`) carries bytes and knows nothing of rulings. [Proposals](proposals.md) has what the letters say.

## Who signs a call

| Option | Why not |
|---|---|
| The archive's guard: the key signs a challenge for each call | A long poll every 25 s would want a touch of a hardware token each time, and an offline key could not read at all. A challenge also costs a round trip inside the stop. |
| A registered session for each deputy | State at the mirror that a hostile trustee can grow, and that a restart loses |
| **A pass: the key signs once for a deputy key, for one epoch** | Chosen. A call is checked with two signatures and no state. |

A call names the mirror's key, so a hostile mirror cannot repeat it elsewhere. It has no date, so no clocks need agree. Whoever saw a call could repeat it at the same mirror, and so the calls cross a network only inside TLS, as documents do. Sealing the replies to the deputy was considered. It would not keep the ruling from the thief, since one hostile mirror has it anyway.

## Which letter a slot holds

The first idea was a rising number, with the mirror refusing anything lower. Then a stolen operator's key locks its slot with the largest number. Bounding the number by the mirror's clock shuts out a laptop with a wrong clock instead. **So at a mirror the last letter to arrive wins**, unless its own deputy has sent a later one.

The reader then has up to three versions of a slot:

- The latest by date alone lets a thief and one mirror hide the rightful letter behind a false date, for ever.
- A quorum's alone stops all reading when one mirror is down and another replays.
- **A deputy that a quorum lists wins. Failing that, the latest.** A reader never goes back to an earlier letter without a quorum.

Trustees cannot tell an operator's key from a stranger's, since most are only in the mirrors' flags. One mirror could make up any number of commanders, so a key that no record names counts only once a quorum lists it.

## What a flood can take

A record with 5,000 verdicts in its briefing is a megabyte, or 0.55 s at 15 Mbit/s, inside the stop. Sending whole slots from each of three mirrors would treble that. So a listing has signed envelopes, and only the bodies under 8 KiB. A longer body is fetched by its hash from one mirror, and from the next if that is slow.

Every limit is by slot, at the mirror and at the reader, so that a stolen key delays only its rightful holder. The reader's limit matters most: a hostile trustee who posts a megabyte every 4 s would otherwise take an eighth of the slowest link from the check. After a burst it gets 32 KiB/s, or under 2%.

Letters are stored, one file for each slot, because a `recover` without `--wait` exits after posting. A failure to store one is only logged.
