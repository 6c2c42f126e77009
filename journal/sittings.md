# Sittings, and how a base reaches the mirrors

## Problem

A check can start from a base only if a quorum of trustees has computed that very base, and its pieces are at the mirrors. Trustees sit alone, on a log that never rests, behind 15 Mbit/s. At 4 million records a base has 1.2 GB of pieces, or about 0.55 GB compressed, and 90 days add three or four bases. Anyone may upload to a mirror, and two trustees and one mirror may be hostile.

## Which sizes are signed

| Option | Outcome |
|---|---|
| Only multiples of 2^23 | Not built. A small registry never gets a base. |
| Each trustee's own head | Not built. Even an idle log grows by its seals, so no two agree. |
| **Those, and the largest size that each colleague has signed** | Chosen. Whoever last sat longest ago has its head signed by all who sat since. A hostile trustee adds one base to a sitting, about 15 s. |

The plan was for a mirror to keep one open head for each key. Three trustees who sit at once, twice, would then each replace the head that the others were about to sign. So it keeps two sittings' worth for each key, and the largest counts as the proposal.

A sitting that starts at a base signs nothing for that base, since it did not compute it.

## Wrong guesses

- **The newest saved checkpoint is at the mirrors.** They get a round's whole note only later. A sitting just after the founding was refused, and one after a forged round gave no alarm, since the intruder never sent the note. It now puts the note together from the cosigners' own signatures.
- **Seals date the log.** They hold no time. The date of a vouch will not do either, since a first sitting vouches for six years at once. "The last 200 days" goes by the witnesses' clocks, and a base that they cannot date is recent.
- **Mirrors can thin old bases by a rule of their own,** such as the first of each year. A record could then drop the very base that they had kept. They use the record's rule.
- **Unsigned vouches can lie in the folder of bases.** Colleagues add to that folder, so one could plant a false draft for an offline key. They are a file in the trustee's own directory.

## The upload

Sending each piece to three mirrors would take 14 minutes a base at 15 Mbit/s. So mirrors copy from each other, and a piece goes to whichever is free first. Another gets it only if it still lacks it after 15 s. `TestEachPieceCrossesASlowLinkAboutOnce` bounds the time, in multiples of one copy:

| Mirrors | At most |
|---|---|
| Honest, or one claims to have all | 1.05 |
| One reads slowly | 1.1 |
| One throws its pieces away | 1.3 |
| None can reach another | 3.2 |

Zstandard's best level takes a state from 169 to 145 bytes a record, for 25 s of CPU a million records in place of 2. At first each mirror compressed at that level what it was sent (fb9128c0). By those figures that is 100 s of a core for each base at every mirror, and caps an upload at about 50 Mbit/s. Now the sender does it while it waits for its link. A mirror keeps those bytes only if they are one frame, and fewer than its own quick ones: a skippable frame could hold anything.

## A recovery's head

At first every check vouched. A registry on which nobody had sat then got a base, and so a next record of version 3, which its members' older programs refuse. Now a check vouches only if a base is vouched already, or the record is of version 3.

Its vouch names a record that has not opened. A check that waited for the opening would hang every script that runs three checks and then `recover`. So mirrors also hold two vouches for the next epoch from each present trustee, and take the pieces once a quorum has signed.
A script may pass the signature on only when the check exits, which would put five minutes of upload inside the write stop. So a base of over six pieces waits for the opening: 10 s with `--yes`, and an hour for a person. After that it is left to the monitor, or `bases publish`.

## Measurements

Single runs on 4 cores of a busy machine. The history is `generate --changes 25500000 --records 4000000 --holders 30000 --years 1`: 93 days, with an import of 0.57 GB, which is about a state's size. So a sitting from its first entry does the work of a later one at full size. It makes four bases.

| Sitting | Time | CPU | Memory | Disk, without the copy of the log |
|---|---|---|---|---|
| First, on loopback | 95 s | 188 s | 3.9 GB | 7.8 GB, of which 2.4 are pieces |
| Second | 58 s | 184 s | 3.8 GB | The same |
| Third, at 15 Mbit/s and 300 ms | 51 min | 849 s | 3.5 GB | The same |

The third pulled 3.37 GB in 30 minutes, and sent 2.21 GB in 21. The three mirrors then had 2.1 GiB each, so a piece crossed the link about once. Each base adds 5.2 minutes, so a sitting that completes six, with no monitor to share the upload, would pass the hour.

With 3 replicas, 7 witnesses and 3 mirrors on the same 8 cores, 120 connections sent the mirrors 500 false signatures a call. That takes one core at each. At 200 updates a second, p99 went from 249, 245 and 239 ms to 272, 264 and 260, in alternate runs, and no update failed.
