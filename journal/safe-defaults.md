# Safe defaults in members' commands

Each of these was found by running a documented command as a member would, against a real registry.
None is a question of speed, so the options were compared by what they get wrong.

## Output files

`--receipt me.key` replaced the private key with status 0, and `export --out` turned pipes and links into plain files.

| Option | Fault |
|---|---|
| Refuse any existing name | Breaks a nightly `export --out`, which replaces its file on purpose |
| Guard `durable.Create` | Nodes must be able to replace anything in their own directories |
| Open and truncate, as a shell does | Still destroys the key, and a crash leaves half an export |
| One package for named outputs, which follows links, writes into pipes and reads the start of a plain file | Chosen. It knows only the kinds that it lists. |

## Repeating a command after "unknown"

Deriving the change's sequence number from the command line would give the same ID twice with no stored state. But
the stamp also holds the checkpoint seen, and documents have random salts, so the change itself has to be kept. It is
written before it is sent, because a killed process leaves the same doubt as a timeout.

The note is found by the command line and not by the operation, since drafting often fails once the first change is
saved: `contact remove` no longer finds the contact. Kept for ever, the note would give a wrong result: after
`name=One` (unknown), `name=Two` and `name=One`, the last would settle the first and leave `Two`. So a saved change
drops the notes about the same numbers or holder. Changes from another machine do not, and the command says which change it settles.

## Unusable keys

Half of all 32-byte strings are curve points, so the roster's old check passed half of all mistyped keys. A generated key
also lies in the subgroup of prime order, and testing that passes one in 16. A proof of possession would pass none, but
needs a new entry format. The check is not part of validity, nor of `trust.Config.Check`, because logs and records with
such keys exist. The leader makes it after `rules.Admit`, so only an authorized change costs a multiplication for each key.

## A watch's position

A recovery that gives up a branch reuses its indexes. An epoch beside the index is enough to tell, and a root would add
nothing, since the trustees' record says where the branch began. For scripts that keep only the index, going back at every
such recovery would repeat its events on every later run. The fence's answers bound what was cosigned on the
lost branch, so only an index within that bound goes back.

## What an offline signer sees

A change file held no summary, since a signer might believe one. An imported holder's id is the hash of its imported name, so
that name can travel unsigned and still be checked. A count of assignments cannot be: a proof would be stale within days,
and needs the trust file. It is shown as the drafter's word, `change show` proves it, and `change submit` counts again.
