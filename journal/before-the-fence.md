# What is tried before the fence

## The problem

A fence cannot be lifted, and each trustee signs one record for an epoch. Run on a small local registry, release 0.7.0 [fenced, and only then refused a mistyped key in
the ruling](bugs/recover-fences-before-it-tries-the-ruling.md). With two mirrors of three gone it [had the trustees sign a record that could never open](bugs/record-is-signed-for-mirrors-that-are-gone.md).
It did check the keys and the record's size first, but not when the trustees had signed the order's own file.

## What was chosen

Every run that could send the fence or draft the record calls one function, `tryAll`.

| Tried | How | Why not otherwise |
|---|---|---|
| The ruling | An audit of the running registry under it, whose progress the recovery goes on from | A look at the file alone cannot tell an unknown key or a revived forgery. A note of the ruling that was last found usable once spared later runs that audit, and [let a refusal come after the fence](bugs/engine-tried-ruling-refused-after-fence.md). |
| The next roster | The roll call that an upkeep already had, now shared | To ask only before the fence would miss a mirror that dies while the trustees sign it. |
| The disk | Free space against the size of the directory's own progress | The sources' states would size a first run too, but the intruder writes those, and a sparse file would then block the fence. |

A recovery that is given a ruling and has no earlier audit now replays before the fence, and afterwards hashes the log again. `--fence-anyway` is for when the intruder is still writing. It only puts the fence first: as first built it also let through a record whose mirrors were down, which brought the second bug back.
On `stolen-keys` with a million changes, `bench recover` took 4.1, 4.5 and 4.7 s with the trial, and 2.4, 3.6 and 3.9 s with that flag, in turn. The machine was overloaded, so those show only the direction.

A head that the running witnesses do not settle, and entries in no source, do not stop the fence. Both are reasons to stop writes, and only the fence's answers can decide on them.

## The changeover

The same roll call decides whether an older registry's next record is of version 2. A witness that cannot read it is one outage fewer that the registry can bear, so with a bare quorum upgraded any failure would stop writes.
All but three must be, and of a small roster one more than the quorum, not counting stock witnesses, which cannot answer the next fence. Replicas are asked too, since one of release 0.7.0 would stop at that record.

The decision is made again by each run that drafts, and is not saved: a roster or an outage can change between the fence and the draft. So an upkeep that has sent its fence goes on even if it now changes nothing. A lying mirror can keep a registry in the old kind. The command names it, and a roster can replace it.

## Signing unchecked

`trustee sign` would [sign a record that the same trustee's check had called wrong](bugs/sign-forgets-a-failed-check.md). A check now notes its outcome beside the ledger. To refuse every unchecked record was rejected: a key that stays offline cannot check, and a code
carried from the checking machine would prove nothing that the digest does not. So a person types another word for it, and `--yes` still serves scripts.

## What is read again, at release 0.14.0

An intruder can destroy a source after it was read. So after the fence, `recover` reads again every chunk that the copy lacks, before it drafts the record. The copy is a source of the seed, and is hashed once writes have resumed. Damage is mended from the sources. If none has those entries, the command names them and exits with status 1: give another `--source`, or recover again and [give them up](../docs/refusals.md#holes).

An audit has two nodes check each chunk that the copy holds, reads it if they disagree, and reports damage if no source has it whole. `recover` asks for 20 s before the fence, and the seed carries such chunks. It asks about every chunk once writes have resumed, and adds any more to `DIR/seed`. With `--deliver` it then exits 6 until a node has them.

## The copy and the seed, at release 0.14.0

With a quorum of trustees at hand, `recover` adds what directories give to its copy only as fast as the disk takes it. Waiting replicas pass parts of the seed to each other, which is why they go at the pace of the slowest.
