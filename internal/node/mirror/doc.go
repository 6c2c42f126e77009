// Package mirror keeps a copy of the log beyond the reach of the registry's own
// keys, and cosigns "I hold these entries". It has the server, and the Pusher
// that a leader or a recovery feeds it with.
//
// The server is c2sp.org/tlog-mirror over an archive. It cosigns through a
// witness's store, so fences, epochs and relearning are a witness's. It demands
// two more things before it cosigns: the documents that new entries name, and a
// quorum of witnesses' votes for the round. So the mirrors' cosignatures tell a
// witness that the round has no rival, and that its entries survive. In an epoch of
// the old kind it wants the witnesses' cosignatures for its previous round instead.
//
// A mirror never destroys entries that may have been saved. When a recovery or a rival
// round leaves its branch behind, it sets that branch aside as an archive of its own.
//
// # Files
//
// Its directory is an archive, with these additions:
//
//   - `cosigner/`: What it cosigned, and the trustees' statements: a witness's directory.
//   - `witnessed`: A checkpoint that has its witnesses' cosignatures but not its mirrors', from an epoch of the
//     old kind.
//   - `branches/NNN-before-epoch-E/`: A log that it set aside, as evidence. Each is an archive that `cadastre
//     audit` can read; its documents stay with the mirror's own. The mirror neither serves nor deletes them, so
//     give them to a recovery that lacks entries.
//   - `history/`: An index, with which it answers histories for new replicas and members. It stops growing while under 1 GiB
//     is free. It may be deleted at any time, and must be after an intrusion on the mirror.
//   - `bases/`: The trustees' vouches and bases. It may be deleted at any time.
//   - `dense/`: A cache of the recent log and bases, for narrow links (package densekeep). It may be deleted at any time.
//   - `erasures/`: Statements on erasures. `*.alleged` only withhold.
//   - `operators`: As at a replica.
//   - `fetching`: Exists until all the segments that a seed lacked have arrived.
//
// # What it demands before it cosigns
//
//  1. The checkpoint passes a witness's checks: signed by the open epoch's log key, not fenced, and extending the
//     last.
//  2. Every entry under it is on disk and proven to be in it.
//  3. It has every document that the new entries name. Those of entries under a fully cosigned checkpoint, or in a
//     recovery's head, may have been erased, so it fetches those from its peers.
//  4. A quorum of witnesses has voted for that very tree, or cosigned it. It needs no votes for the tree that it
//     cosigned last, or for the head in the epoch's record.
//
// # Calls
//
// It speaks tlog-mirror v0.1.0 (https://c2sp.org/tlog-mirror@v0.1.0), with its URL as both prefixes. It answers
// `/fence`, `/epochs`, `/status` and `/retained` as a witness does, and serves its archive under `/log/` and
// `/archive/`. Signed requests are described in package archive.
//
// Each item is: call | body | reply.
//
//   - `POST /add-checkpoint` | As for a witness. | Empty.
//   - `POST /add-votes` | A checkpoint with a quorum of witnesses' votes (docs/spec/trust.md) or cosignatures, or
//     a quorum of mirrors' cosignatures. | The cosignature, or 202 if the checkpoint or its entries have yet to
//     come. 403 if they are too few.
//   - `POST /add-cosigned` | A checkpoint with a quorum of witnesses' cosignatures, and the mirrors' if it has
//     them. | Empty, or 422 if it is of another branch and ends within what the mirror has cosigned in this epoch.
//     Any other that the log lacks waits in memory, and counts once the log holds it.
//   - `GET /archive/witnessed` | none | The file `witnessed`, or 404.
//   - `GET /archive/history/v1?q=Q&before=B&limit=L&epoch=E&size=N&root=HEX`, signed | none | A binary page of
//     history in that tree. 503 if it lacks that tree or epoch.
//   - `POST /v1/excerpt?root=HEX` | As at a replica (docs/spec/answers.md). | The same, on at most a quarter of
//     the cores. 422 unless its saved log begins with that tree. 429 if the caller's address has 1,024 open.
//   - `POST /add-documents`, signed by the log key | A pack of documents, at most 16 MiB. | Empty, once they are
//     on disk. At most 2 GiB may wait for entries that name them.
//   - `POST /add-verdicts?at=A&size=N`, signed by the log key | The part from byte A on of a recovery's verdicts,
//     which are N bytes in binary (docs/spec/rules.md). | How many bytes it now has. It checks the whole against
//     the record's quarantine root.
//   - `POST /add-certificate`, signed by the log key | A certificate with its verdicts unlisted. | Empty, or 400
//     if it does not verify.
//   - `POST /add-entries` | As in tlog-mirror, plain or gzipped. With `?until=N` it takes no entry from N on, and
//     answers 202. | The cosignature.
//   - `POST /parts/CALL?sha256=H&length=N&offset=A`, signed by the log key | The part from byte A on of a body for
//     `add-documents`, `add-entries` or `add-verdicts`, which has N bytes, at most 24 MiB, and the hash H in hex.
//     That call's own parameters go in the query too. | The number of bytes held, from which to go on, and for the
//     last part that call's reply. 416 if earlier parts are missing: start again.
//   - `GET /erasures/signed`, `GET /erasures/signed/DIGEST` | none | The digests of the statements that it keeps,
//     and one of them. Mirrors take these from each other within a minute. They obey one if a quorum of its
//     signers are still trustees, or a quorum of their peers, and at least two, keep it. Otherwise they only
//     withhold the data.
//   - `GET /erasures`, `POST /erasures` | For a POST, erasures (docs/spec/trust.md) that the trustees signed. |
//     Those that still wait, in the same form. 503 until it has read its log and verdicts. A statement that names
//     an entry beyond its saved log gets 503 too, and is not kept.
//   - `GET /dense/VERSION/lists/NAME`, `GET /dense/VERSION/files/HASH?from=A` | none | Which files of the dense
//     cache give which chunks and pieces, and one of those from byte A on (package densewire). 404 if it has none.
//   - `POST /rewind?rival=HEX`, signed by the log key | The origin and a size, a line each. | The size from which
//     to upload.
//   - `GET /ORIGIN-HASH/checkpoint`, `/ORIGIN-HASH/tile/...` | none | The tiled log, with the mirror's own
//     cosignature.
//
// The leader calls `/add-checkpoint`, `/add-documents` and `/add-entries` at once, and entries that the log key
// signed wait up to 200 ms for the other two. Then come `/add-cosigned` and `/add-votes`. The later of the entries
// and the votes gets the cosignature.
//
// The statuses that it adds:
//
//   - 410, 412: As at a witness (package witness).
//   - 417: The checkpoint opens a recovery's epoch, and the verdicts are missing: call `/add-verdicts`.
//   - 424: A document is missing: call `/add-documents`.
//   - 425: The votes are missing: call `/add-votes`. The entries are stored, unless the reply says `another round
//     is kept`.
//   - 428: Call `/add-cosigned`: documents were spared on the word of a checkpoint that the log lacks.
//   - 429: Too much is arriving at once. Unsigned bodies share 128 MiB, as do each key's signed ones, and unread
//     replies. Addresses and the log key take turns at costly calls. Idle connections cannot keep an upload out.
//   - 503: It has just started, or is still fetching what its seed lacked. After a start every signed call gets
//     this until a quorum of witnesses has answered, since its key may have been retired meanwhile.
//   - 507: The epoch has left 64 dead branches here, and a damaged chunk needs another. Audit them, and move them
//     out of `branches/`. From `/add-documents`: 2 GiB of documents have come without their entries since the
//     mirror started or the epoch opened. Suspect the log key, and audit.
//
// Dead branches. A recovery's head, or a round that replaces a lost one, may leave out entries that a mirror
// holds. The log key then calls `/rewind` with the size that they share, and uploads from there. The mirror keeps
// its whole log under `branches/`, and cuts it where the proven upload first differs, so no entry of the epoch's
// head can be cut. It cuts only for a round that has its votes, or whose root is the optional `rival`. Past 64
// branches it needs the votes, and keeps no copy.
//
// It refuses, with 403, to rewind anything that it has cosigned or seen witnessed in the open epoch. Nor does it
// rewind the last fully cosigned checkpoint that it was shown, unless a later recovery gave up a branch or has a
// shorter head. Only a damaged chunk at the cut, before its first cosignature in a recovery's epoch, can take it
// lower.
//
// Holes. The mirror takes these from the trustees' records. In `/add-entries`, an entry inside a hole takes no
// bytes, and a package wholly inside one is left out.
//
// Departures from tlog-mirror.
//
//   - Only a client that knows `/add-votes` and `/add-documents` can feed it. Anyone can read it.
//   - It also reads an upload whose origin's size takes two bytes. A leader of 0.14.0 sends that form in an epoch
//     of the old kind.
//   - The last eight pending checkpoints are kept in memory only, so after the mirror restarts the client must
//     send `add-checkpoint` again. The next must extend the last for only 5 s, so a checkpoint whose entries never
//     came cannot block the next leader's.
//   - It may hold back a 202 for 2 s, to slow a long feed.
//   - Tickets are empty.
//   - `/ORIGIN-HASH/checkpoint` is 404 once the mirror has cosigned in a later epoch. The tiles are always those
//     of the newest epoch's log.
//   - There is no `sign-subtree` and no pruning.
package mirror
