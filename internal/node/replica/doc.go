// Package replica is one of the servers that keep the registry.
//
// The leader admits changes against a speculative state and seals them into a
// round. A round then takes two trips through Raft:
//
//  1. The round itself. Every replica checks it and appends it to its log. It is
//     now open: certain to stay, so witnesses never see two branches, but not
//     yet shown to readers.
//  2. Its cosignatures, from a quorum of witnesses and mirrors. It is now saved:
//     readers see its state, and its signers get their receipts.
//
// Saved history proves itself, so Raft is needed only to agree on the next
// round. A replica that is behind, for whatever reason, takes the newest fully
// cosigned checkpoint from any peer and checks what it fetches against that.
//
// # Rounds
//
//	replicas         leader                 witnesses            mirrors
//	   │── changes ──>│ admit, seal             │                   │
//	   │<── round ───>│ a majority stores it    │                   │
//	   │            1 │── checkpoint, entries, documents ──────────>│ store
//	   │              │<── 2 have stored it ────────────────────────│
//	   │            2 │── checkpoint, term ────>│ vote              │
//	   │              │<── 25 votes ────────────│                   │
//	   │            3 │── the votes ───────────────────────────────>│ cosign
//	   │              │<── 2 cosignatures: the note is escrowed ────│
//	   │            4 │── the escrowed note ───>│ store, cosign     │
//	   │              │<── 25 cosignatures ─────│                   │
//	   │<── note ────>│ a majority stores it    │                   │
//	 publish, and give receipts
//
// Only the fully cosigned note saves a round. A round takes two round trips to the 25th witness and two to the
// second mirror. Under load one starts every 180 ms. Where rounds take longer, the next is sealed once the last
// has its votes, and at most two are open.
//
// Witnesses (package witness) has the cosigners' side. An outdated epoch (docs/spec/old-logs.md) takes no changes,
// and its leader only keeps the last checkpoint fresh. The leader asks every cosigner, reads at most 32 KiB of
// each reply, and goes on at a verified quorum.
//
// # Admission
//
//   - A leader that lacks saved history cannot fork the witnesses. It stalls, and takes that history back.
//   - A transfer's expiry goes by the witnesses' timestamps, which bound the leader's own clock.
//   - No change is refused for a rival that was then lost, or by a deposed leader.
//   - Once an attempt at a change has had no known outcome, the answer is "saved" or "unknown", until saved
//     history ends the doubt. A change that can never be valid again is refused as `final`.
//   - A forwarded request that was held up in the network cannot land long after its sender gave up on it.
//
// # Overload
//
// A round takes at most 20,000 changes, and about 16 MiB. The excess waits at the replica that took it, in a queue
// where addresses take turns. A replica that is 500 ms behind in reading writes answers them with 429.
//
// Once a queue has stood for 500 ms, an address that already has its share of it is refused with `busy`, before
// any signature is checked. So is a request that waits 2 s in a long queue. A change that is saved already still
// gets its receipt.
//
// # What admission may cost
//
// A change that reads more than 64 holdings and records is wide, and waits for a turn. Wide changes take at most a
// quarter of the leader's time, and another write waits for at most one of them. Holders take turns, and a
// trustees' order needs none. A change that gets no turn within 2 s is refused with `busy` and `retry`, as is the
// rest of its request. The reads are charged to the sender.
//
// # Who leads
//
// The other replicas elect a new leader after about 300 ms of silence, 1.2 s in an overload, or sooner if the
// leader's connection closes. Every wait (journal/leading.md) grows with the round trip between replicas, so
// distance and starved processors slow writes and do not stop them. Writes need a majority to answer the leader
// within 3.5 s at least now and then, which is the longest that its lease lasts.
//
// Followers start the next leader's first trip (journal/copy-first.md) as soon as the last falls silent, with
// calls that change nothing.
//
// A leader hands over (journal/leading.md) to a replica that has a much quicker disk, or a quorum of cosigners or
// a log key that the leader lacks.
//
// Each start assumes an old disk, so a replica takes no part in Raft until a survey (journal/consensus.md) of its
// peers ends. That takes three current peers, or all four, or two and a quorum of witnesses. The last way deposes
// any leader, so a replica puts it off while the others have one, or are about to (journal/first-leader.md).
//
// # Holds
//
// The pause, the holds and the replicas' replacements are one list, which the witnesses keep (package witness). An
// operator is answered once a quorum has stored the edit, and a new leader admits nothing while more are silent
// than a quorum can spare. A witness whose proxy refuses the call counts as silent. The journal has the protocol
// (journal/holds.md).
//
// # Lost rounds
//
// A round is lost when it was committed, and the replicas then go on without it. That takes a failure of every
// replica that held it: say that one loses its disk while two are cut off. No client has been told that the round
// is saved, but some witnesses may have voted for it, and will not vote for a rival.
//
// These rules (journal/consensus.md) keep a quorum of honest cosigners on one branch:
//
//   - No witness is asked to vote until a quorum of mirrors has stored the round. So an honest mirror has it, even
//     if every replica loses its disk.
//   - Cosigners refuse earlier terms (package witness), so a new leader shuts the old one out before it seals
//     anything.
//   - Stock witnesses know no terms, so they see a round only once a quorum of mirrors has cosigned it, unless the
//     leader cannot get there without them.
//   - The leader takes back a round that cosigners hold, from any replica or mirror. A replica keeps any round
//     that it drops in `dropped/`, until a later one is saved.
//   - If only a few hold it, the leader looks for a copy for 5 s and then goes on. Those few cosign the rival, and
//     vote again once the log has reached the lost round's size. Stock witnesses sign nothing more until an
//     upkeep.
//
// Nothing saved is lost. But if more have voted for the round than a quorum can spare, and the mirrors that stored
// it are away or have lost it too, writes wait for one of them or for an upkeep. They can stop until a recovery if
// cosigners of the new leader's quorum lose their disks before the rival reaches them, or if that leader's first
// round is itself lost after stock witnesses have seen it.
//
// # Formats
//
// `raft/wal` is a run of blocks: a 4-byte big-endian length, the body, and a CRC-32C of both. Reading stops at the
// first bad block. The first body is `cadastre raft log v1\n` and the 32-byte change context; a log of another
// context is ignored, and another version is refused. The others are `raftpb.Message` values that carry a term,
// entries and, in the first only, a snapshot. The file is rewritten at each start, with each replacement, and
// after 30 s, 1,000 entries or 32 MiB. A saved round with an erased document is sent and stored as a round of
// zeros from size 0, which is skipped. `raft/wal.reserve` has only zeros, and holds the disk's room for the next
// rewrite, so that erased data leaves a full disk too. A rewrite swaps the two files. Each start makes it again if
// it is missing.
//
// An entry's data is a kind, an 8-byte big-endian log size, and a body.
//
//   - 1: A command: the byte 1 and a round, the byte 2 and a fully cosigned checkpoint, or the byte 3 and the
//     holds in JSON: any pause's keys, `lasting`, `holds`, `replaced` and `edition`.
//   - 2: A replacement, in JSON: the old key, the new key and address, and the key and signature of the leader
//     that proposed it.
//   - 3: In a snapshot: a block that lists all replacements, then the list of commands for the saved checkpoint,
//     any open rounds, with the rounds of upkeeps that those replaced, and the holds.
//
// A round is the size and root before it and after it, an upkeep record or nothing, the list of its entries, and
// the list of its documents, each an index, a hash and the bytes. Numbers are varints, and strings and lists start
// with their length.
//
// The state file gets a patch (docs/spec/state.md) every 200,000 entries, and at shutdown.
package replica
