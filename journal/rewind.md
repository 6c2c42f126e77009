# A mirror cuts its log only on proof

After a recovery or a lost round, a mirror may hold entries that the leader's log lacks. The log key asks it to rewind, and
the log key may be the intruder's.

| Option | Why it lost |
|---|---|
| Keep the last fully cosigned tree, and cut anywhere above it | The mirror learns that a round was saved only from the leader. An intruder withholds those notes, waits for an upkeep, and cuts saved rounds. It remains as a second bound, against an upkeep with a false head. |
| Keep all that the mirror cosigned, in any epoch | Its last round may truly be a dead branch, and the record does not say. |
| Send a proof of the first difference with `/rewind` | Leaders of release 0.4.0 send none, so the call without one would have to stay, and the intruder would use it. |

What won needs no new message. `/rewind` drops nothing: it lets the sender upload again from that size. Each package is
already proven to be in a pending checkpoint, which is proven to extend the epoch's head. The log is cut where such a
package first differs from it. So no entry of the head can be cut, whether or not the mirror knows that it is in the
head, and a rewind that is relayed, replayed or based on false hashes does nothing.

It costs one read of the chunk's earlier entries for each rewind.
