# An attack on the shortened waits, and on running as a service

A model that wrote none of it read the changes, and ran the programs on loopback with 7 witnesses and 3 mirrors. A slow node was one stopped by SIGSTOP for some seconds. No lying node was run: what is said of liars is argument.

## The [waits that were removed](frozen-cosigners.md)

No promise rests on them. Whoever holds a signed rival can keep it from every node until a second is signed. And a successor that opened with the same honest witnesses is at one of them in every quorum, however fast the liars are. But two guards against accidents had become weaker.

| Scene | 0.17.0 | With the waits removed | Now |
|---|---|---|---|
| One slow witness has a rival record, and a trustee runs `check --key` | Refused once it answered, after 8 s | Signed after 1.7 s | Refused once it answers, if the replay or the question is still open |
| One slow witness has the newest epoch, and a trustee starts `check --wait` with no record yet | Waits, by its code | Said `ready` in the closed epoch | Waits |

For the first, a revert would put 20 s back into every plain check. Waiting only at the signature would do that to every short one. So the patient look runs beside the check, as it does for `attend`. **A check that signs before that node answers still misses the rival.** Two records then cost [time](../docs/refusals.md#two-records-for-one-epoch), unless their witnesses differ so far that both open. Only the trustees' comparing of digests ever ruled that out.

| What else was tried | Finding |
|---|---|
| `recover` is killed at `replicas can start`, twice | No mirror had the certificate. The replica saved a change, and warned of that within 75 s, and `certificate get` named the remedy. The same command published it, also after that change. |
| Hiding a fence | Read: both kinds of look hear the same quorum. |
| Losing an entry | Read: the head is settled as before, with its own waits. |
| A document that only a slow source has | Read: an unopened source makes it unread, never missing, and that brings the patient second look. |
| A slow mirror's vouches and pieces, and the roll call | Read: they choose only where a replay starts, and the record's version. |
| Remembering who reads version 3 | Read: it is bound to the cosigners' keys, and was already kept after the fence. |
| `stalled` with no leader | Read: it is said whenever it was before. |

## Settings, SIGHUP and alerts

| Tried | Finding |
|---|---|
| 17 ways of saving a witness's file, and UTF-16 | Read alike, or refused with the cause. |
| Unknown keys, `--dir`, `dir:` | Refused, with the line. |
| Quotes, `=`, `~`, variables, `;`, `\`, two flags on a line | [Taken as part of the path](bugs/settings-file-takes-quotes-for-a-path.md). |
| `recover --replica-config` with a misspelt key | Accepted, and so left to fail while writes are stopped. The same bug's file has it. |
| SIGHUP with a certificate that is empty, out of order or another key's, or with no key | The old one stayed. |
| With one that has expired, or has half its issuer | [It replaced the good one](bugs/hangup-takes-a-broken-certificate.md). |
| 600 hangups during 150 requests, and 200 during a stop | Every request was answered, and the status was 0. |
| A quorum of witnesses lost, all mirrors frozen, the replica frozen, two recoveries | The follower's time stood still in each outage. The monitor's did when it could not hear a quorum. Both moved on afterwards. |
| A server that dies again and again | [No alert fired](bugs/no-alert-for-a-server-that-keeps-dying.md). |

Left as they are:

- A SIGHUP in a server's first moments, 30 ms here, ends it before it listens. The unit starts it again.
- A run of blanks in a value counts as one, and ` #` starts a comment, so such a path must be a flag.
- One `--replica-config` for several replicas on one host gives them the same ports.
- The units were read, and never run under systemd.
