# Whose keys count at a node

**The problem.** A node judged keys by the records that it had stored or followed. A full mirror cannot store the next record, an old replica never follows a recovery, and a node that was down has not heard of one. In each case stolen keys went on reading documents.

## The rule

Every node keeps the longest verified chain in memory (`cosigners.Newest`), and one function says who may read all documents under it. A record counts for this as soon as the trustees have signed it, opened or not: it holds a quorum's answers to the fence, so the old epoch is over. Of two rival records, the node's own counts, and of two that it has only heard of, [a recovery](bugs/nodes2-rival-record-hides-a-recovery.md).

| Option | Why not |
|---|---|
| Serve no document while a statement is unstored | A full mirror may have the last copy, and the new keys need it. |
| Store the record in room that is set aside | A record can take 16 MiB, and a read-only disk has none. |
| After a start, refuse only the log's and the operators' keys | A recovery can retire trustees and mirrors too. |

After a start a node cannot know what it has missed, so it serves no document until the cosigners, or a peer that has heard them, have answered. Such a peer [passes on the records that it has heard of](bugs/nodes2-restarted-old-replica-serves-stolen-keys.md). The mailbox is exempt: it then holds only letters that the old keys could already read, and it is where trustees learn that witnesses are missing.

## Who tells a node that nobody calls

A leader calls only the present cosigners, and a node asks only those that it knows. So the mirrors, which outlast the replicas and are few, tell [dropped cosigners](bugs/listed-untold-cosigners-keep-a-replica-in-the-old-epoch.md) and [restored replicas](bugs/core2-restore-after-retired-cosigners-never-finds-the-registry.md). The leader could not: the replicas are what is being restored.
