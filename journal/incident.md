# From suspicion to serving

A trial incident on the LACNIC files took 26 commands and 18 file hand-offs, though no command ran for
2 s. The ruling was hand-written JSON, a trustee could check the state root only after signing, and the report
listed the thief among the victims.

## Commands and hand-offs

With one stolen key, three trustees apart and five replicas:

| | 0.3.0 | Now |
|---|---|---|
| Audit, and try the ruling | 2, and the JSON | 2 |
| Make keys | 8 | 0 |
| `recover` | 3 | 1 with `--wait` |
| Trustees | 6 | 6, which now recompute |
| Start replicas | 5 | 5 |
| Verify, and make the public trust file | 2 | 0 |
| Commands | 26 | 14 |
| Files handed over | 18: two out and one back, for each trustee, twice | 8: one file passes round, twice |

Eleven of the 14 are run by other people on other machines. Passing one file round is slower than three
copies if a trustee is away; copies take 12 hand-offs. The rehearsal itself took four `--rule` runs: two keys, an exception
and the thief's enrolment.

Not chosen, and not built:
- One signature for fence and record. The record names the answers to the fence, so it cannot exist before it.
- Remembering `recover`'s flags in its directory. A stale ruling would then apply unseen. Printing the whole command costs nothing.
- Members' keys inside the record. Cosigners of 0.3.0 refuse a line that they do not know. So an ordinary order travels
  in the draft's briefing. The record's digest does not cover it, which is why signing it takes a flag of its own.

## The runbook, followed cold

A second trial went by the manual alone: the LACNIC files, 7 witnesses, 3 replicas and trustees apart. Ten holders were robbed, and
both registrar's keys and one member's were stolen. From the pause to serving took 16 commands: the pause, an audit, four `--rule` runs,
`recover`, six by trustees and three replicas. Questions to `explain` were extra. Files changed hands 8 times. The member's key,
the notices and the monitor took one command each.

| Who | Asks | Answered by | Answer |
|---|---|---|---|
| The board | When did it start, and what was touched? | The report's first page | The second of the first voided change; 22,016 IPv4 addresses, 393,234 IPv6 /48s and 7 AS numbers |
| Operations | Which keys, since when, with which exceptions? | `explain key:`, `key:KEY`, `--rule` | 3 keys, each from a dated entry, with no JSON typed |
| Operations | Whom do we write to, and who has no key left? | The first page, `explain holder:`, `notices` | 12 victims with the pool, 1 later buyer, 3 that gained; 1 left without a key |
| A trustee | Is the state root right? | `trustee check` | Recomputed from the mirrors before signing |
| A member | Was my purchase undone, why, and what do I sign again? | `verify` of its notice; `watch`, `history` | Yes, with the root cause. An honest allocation and its record came as drafts, and both were saved. |
| The public | Is this answer in doubt? | `lookup`, RDAP, WHOIS | A warning with the trustees' reason. A sale during the pause was refused. |
| An outsider | Where is the certificate? | `certificate get`, `audit` | Fetched from the nodes; the report names the recovery and its ruling |

Each part had passed its own tests. The faults were where two parts met, or showed only in a ruling on several keys:

| Fault | Cause |
|---|---|
| `explain` listed an innocent purchase as "forged, voided or repeated", and its notice said that too few contacts had signed | The seller's enrolment was voided, so the fault is `no-authority`, whose words fit only a root cause |
| `explain` offered no voided allocation for signing again, and the notices did | Two rules for one question. Both now use `notices.Innocence`. |
| A notice could offer a forger its allocation again (found by reading) | Forgers were known by the class `unauthorized`, which becomes `voided` once a ruling names the forgery |
| The runbook said to wait for "replicas can start", which never came | It was printed only while documents were left to check |
| The last line of `recover` told trustees to `sign`, under steps that said `check` | The error had advice of its own |
| `history` and `watch` gave no warning in a fenced epoch | Only lookups were marked |
| "4 changes left standing", and to a trustee "VOIDS change 5050…", without saying which | Counts and IDs were all that was printed |

Still unanswered: `watch`, `history` and notices name parties by id, not
by handle.

## What a key signed

The findings hold the newest 100,000 of the registrar's actions, in 63 MB at full size, and a member's key may have signed
millions. An index by key would be written by every recovery and read by few. So `explain` reads the proven log again, with
a byte search for the key before any parsing, and streams the answer in order. It checks each signature, since anyone can
put a key's name on a change.

Asking the witnesses about each change would be 140,000 rounds. The audit already fetches 256 checkpoints from each, so
those became a calendar. An even sample of six years is 8 days wide, so a plain audit asks up to three more times, each
for the newest eighth. A fenced run does not.

## Who is the thief

The first rule was by fault: a seller whose transfer failed as `not-held` passed numbers on, and any other was robbed.
That is wrong once the thief's own key is ruled stolen: its sales are then `voided`, and it would be listed as a victim.
Now numbers are followed through the undone transfers in order. The page still says "gained", since an honest member whose
allocation is voided looks the same.

## Explain with a million verdicts

After a flood of 1,000,000 forged edits the findings are 131 MB and the verdicts 167 MB. On a loaded 32-core machine:

| Question | Decoding all, and copying and hashing the verdicts | Skimming |
|---|---|---|
| An index | 3.1 s | 0.35 to 0.45 s |
| An ID | 4.4 s | 0.45 s |
| A holder that is party to all of them | not measured | 1.6 s |

The JSON lists are now searched by bisection where they lie, and the verdicts are read in place, with their root in the
header. A second, binary form of the findings would be plainer to read, but every recovery would pay to write it. A question
about a holder, a resource or a key still loads the whole state.

## A trial from the manual alone

This trial is a model's, not a person's. It had read only the README and `docs/`, and played the operator and three trustees who check.
The history was `stolen-keys`, with 300,000 changes, 7 witnesses and seed 4417. Handles such as THIEF give the plot away, but the ruling came from the members' answers alone.

| Step | Commands | Outcome |
|---|---|---|
| Rule | `audit`, `explain leads:`, the drill's `ask`, `rule` | 22 keys and 20 voided changes, after one round of questions. Grade: none wrong. |
| Decide on what a stolen key only approved | `rule --void` of the thief's enrolment | Grade: 1 falls that should stand. The manual asks for this decision, and did not say that the planted ruling takes the other. It does now. |
| Recover | `recover --wait`; three times `trustee check --wait` and `trustee sign fence` | All three recomputed the record and signed. |
| Serve | Five printed `replica` commands, `lookup`, `enrol`, `change submit` | A coerced block was back, and the write was saved. |

The runbook and the printed steps then said nothing of getting ready before the fence. Only the trustees' page did.

### What goes wrong while everybody waits

Each of these was found before its release, and has a test. A command that waits for days had kept what a short run could safely assume.

| While it waited | What happened | Now |
|---|---|---|
| The ruling's file was amended | `recover` fenced, and drafted under the old ruling | It starts again under the new one |
| An upkeep opened an epoch | It asked for five more witnesses, and failed once the fence was signed | It drafts the fence again. In 0.9.0, one signed within 5 s of the upkeep still ended it. |
| A replica started, with the log key that the command had just made | It got the whole state only after the fence | Absent replicas are called again before the fence |
| A file in `seed.partial` rotted | Its checksum was taken afterwards, so the seed passed as whole | It is summed when written, and compared before use |
| `progress` rotted | A panic | It is checked before the fence. Damage that a read meets first still ends the command, and a second run goes on. |
| The last incident's `record` was still there | `trustee check --wait` checked that, and exited 0 | It waits for the next |
| A thief's dispute had excepted its own sale | The owner's dispute was taken, and the sale stood | The sale is voided by name |

These did no harm: kills of `recover` at four steps; directories of 0.7.0 and 0.8.0; swapped and deleted progress; a second robbery; 200 updates a second;
a frozen mirror and two frozen witnesses; writes that failed for a limit on file size; an altered root or briefing.

`bench incident` had handed files over for nothing. The record was 4.3 MB here, nearly all briefing, which is 2.3 s each way at 15 Mbit/s. It now crosses the links.
