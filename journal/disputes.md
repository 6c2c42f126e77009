# Working out a ruling: leads and signed disputes

On a `stolen-keys` history, release 0.7.0's report named 1 of 22 stolen keys. A ruling on that key changed no verdict: 160 changes
stood that should fall, and 50 IPv6 /48s stayed stolen. The right ruling took 42 commands, and 170 s at 6 million changes, by someone
who had read the answer. Two facts were missing. The findings hold only what fell, so nothing pointed at a key that signed validly.
And nobody at the registry can know which of a member's changes were its own.

## What each part gains

| Part | By itself, on that history |
|---|---|
| `explain leads:` | Names 26 keys, among them all 22 stolen ones, and 25 of over 1,000 holders to ask. The other 4 keys signed coerced sales. |
| Disputes | Supply what no log shows: 22 starts, 20 exceptions and 20 coerced sales |
| `cadastre rule` | One audit for all of them, in place of 42 |

The operator runs three commands, with the audit. Times are of three runs on 8 cores of a loaded machine, with mirrors on loopback:

| Changes | `leads:` | Its CPU | `rule`, 25 disputes | Its CPU |
|---|---|---|---|---|
| 6 million | 0.4 to 0.7 s | 1.2 to 1.5 s | 2.4 to 2.7 s | 7.5 to 8.2 s |
| 24 million | 0.5 to 0.9 s | 1.8 to 2.5 s | 4.8 to 5.9 s | 11 to 15 s |

On seven other attacks the same commands undid no honest change. `takeover` has 11 honest sales to the thief, which were leads until their sellers confirmed them.

The simulated members are prompt and truthful, so three commands is the best case. Each further layer of front holders can take another round.
They also date a theft by the first *valid* change that was not theirs. With the registrar's key dated from its forgery instead,
the same entries fall, but that forgery is `voided` and not `unauthorized`, so the quarantine root is another. So the drill's `grade` counts entries.

## Choices

None of the losing options was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who judges a lead? | Its seller, then the trustees | Ruling every key stolen that sold to the thief. That takes 4 good keys here, and 11 honest sales in `takeover`, and it starts at the sale, after the backdoor. |
| How far is a thief followed? | Along the numbers, both ways, through any number of holders | Along all trade of each linked holder, which soon links everybody. Only downstream: a front that confirms its sale would hide the victim behind it. |
| Where do the transfers come from? | The log, from the intrusion's start, at each question | An index in the findings, which every recovery would write while writes are stopped |
| Since when was a key a contact? | The entry that last wrote the contact, and the log if that is too new | The contact's stamp. Its signer chooses that, so a backdoor can claim any age. |
| Two files of one holder disagree | Both are held back | The older key wins. The thief may have that one, and can date a theft before the owner's key was added. |
| Where does a dispute go? | In a file | In the log. The intruder runs the replicas, and the rules would need a new version. |
| What is signed? | The values, under a domain of their own | The file's bytes, which mail changes |

## Wrong guesses

| First version | What breaks it | Now |
|---|---|---|
| A suspect is never asked, since that warns the thief. | One forged gift makes a robbed member a suspect, and its sales to the thief then went unasked. | It is listed, and marked. |
| An old key with the manage role may call another stolen. | The stolen key is such a key. If the thief answered first, the owner's key was drafted as stolen with no warning. | Held back if the signer sold to a suspect, or changed during the intrusion. |

A holder can also add any public key as its contact, the registrar's too, and then call it stolen. A theft discounts a key for every holder, so a shared key is held back.

## A trial from the manual alone

A model that had read no code and had not seen what was planted recovered `generate --changes 1000000 --attack stolen-keys --seed 8731` at d055112e, with the README and `docs/`.
After one audit, the ruling took three commands: `explain leads:`, `cadastre-drill ask` and `rule`. It named 22 stolen keys and voided 20 changes. Three trustees checked and signed, five replicas served, and the certificate verified, with 5,458 verdicts.
`grade` ran once, at the end, and found no change that wrongly stood or fell.

The trial is easier than an incident. Members answer truthfully, the handles say `THIEF` and `ROBBED`, and the manual says that the planted ruling lets the thief's enrolment stand.
The manual did not say which key reads a staged history's documents, how to go on after the ruling, or what to do about a dispute that is taken with caution. It now does.

## What is left

- A stolen key that only edited records or added a contact leaves no lead. Only its owner's `watch` shows it.
- Only the way by which a file came can tell a false dispute from a true one, so [each now waits for a person](bugs/suspect-q65-false-dispute-is-taken.md).
- Leads are worked out afresh each time, and a theft that is dated early makes that a read of most of the log.

## What a dispute adds to a ruling, at release 0.14.0

The older key does not win a conflict, since a thief may have stolen the oldest. Ask the holder by another way, remove the false file, and give `--accept FILE` if the true one is still held back. A disowned change is voided by name, unless it falls with the stolen key or by a proven forgery. A confirmed change is excepted from the theft of any key of its holder. That takes `--except` if another accepted file of the holder disowns it, or if the pool or another party has that key too and the file does not call it stolen. A theft that is new or dated back keeps its key's certified exceptions: only `--void` undoes one. No dispute removes an exception that the ruling has: one that it does not confirm gets a caution.

## Which transfers each lead lists, at release 0.14.0

| `link`, the strongest first | The holder | Its transfers that are listed |
|---|---|---|
| `named` | was given with `--holder` | A **suspect**: all that it ever got |
| `gained` | gained by a forged, voided or irregular change | The same |
| `shares-key` | has a key that a fallen change planted on another | The same |
| `enrolled` | was enrolled with a key that is ruled stolen or signed a forgery | The same |
| `upstream` | passed numbers on towards a suspect, through any number of holders | All that it got since the intrusion began |
| `suspect-key` | got numbers with such a key's signature | Those |
| `downstream` | got numbers that came from a suspect, through any number of holders | All that it got since the intrusion began |
| `dealt` | was party to a change that fell with a theft | The same |
