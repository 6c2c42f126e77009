# Resuming a recovery, and using its directory again

## Problem

A recovery can take days, between two rounds of signatures, and resumes from files. Damaging each of
those files in turn, and following the runbook twice on a registry founded from LACNIC's public
files, showed that 0.3.0 believed them:

| What happened | What 0.3.0 did |
|---|---|
| A bit flipped in the unfinished seed's state, verdicts or records | Said "complete", with a seed that did not serve. With the seed deleted, it still said so. |
| Another record opened the epoch meanwhile | "Only 0 witnesses answered", with all 40 up |
| Three trustees signed a draft, and the operator drafted again | Refused their copies. Their ledgers refused the new draft, so writes stayed stopped. |
| The monitor restarted in the directory | Overwrote the findings. The next recovery needed a new directory, and so a whole replay. |

## The seed

| Option | Why not, or why |
|---|---|
| Write it again on every resume | A run that goes straight through saves no progress, so a missing mirror would cost a second replay while writes are stopped. |
| Check each file by its meaning | The log, the restored documents and the erasures each need their own check, and a new kind of file would have none. |
| Hash every file | Reads the state once more on every recovery, though few are resumed. |
| Hash all but the state and the verdicts, which the record has roots for (kept) | The usual run hashes only the small files. Only a resumed one loads the state. |

None of these was timed: they differ in what they read, and not in how fast. What fails the check is
made again from the audit, with the same record, also after the certificate exists.

The first guess was that the audit's progress was safe, since the replay in it has a checksum. The line
of JSON before it had none, and one flipped bit there passed for another registry.

## Drafts

The same ruling does not give the same draft twice, since a late witness adds its answer. Freezing
the answers at the first draft would have mended that case alone, and not a lost directory. So a signed
copy is now the authority: it holds its own fence order and answers, and the audit checks its roots
as it does any record's. The one thing that it lacks is the ruling as written, with times in place of
indexes. That is kept for each draft under the draft's digest, which also tells a damaged draft from a
true one before a trustee's ledger is bound to it.

A directory of a closed epoch stops with the cause. Going on to fence the newest epoch was rejected:
somebody else may just have finished the same incident, and a fence cannot be undone.

## The next incident

Moving the results away when the monitor starts would break replicas that still read the seed. So they are
linked into `epoch-N`, and removed from the top only when a recovery starts with another log key. That
is done when the directory is next used, so it adds nothing to the time that writes are stopped.

## What a trustee reads

A record holds two roots, and nothing that a person can recognize. Counts and handles in the signed
text would have changed the format that every witness parses, and would be the operator's word. They
travel in comment lines instead: the verdicts, which must hash to one root, and proofs of handles under
the other. A copy that lost them can still be signed, and says what it lacks.

## What the rehearsal found

The second recovery's certificate failed `verify --log` when no copy had the first one's verdicts. Working
them out again took each epoch's context from its record, and an upkeep's record has none. The tests of
repeated recoveries had not rotated a key first. `internal/e2e/runbook` now does.
