// Package archive is the one directory layout that holds a registry's history.
// A replica's data, a mirror's data, a backup and a seed are all archives.
//
// A seed is the archive from which nodes start an epoch. It may lack old
// segments and documents, which Maintain then fetches and checks.
//
// An Archive is a node's own, and is written to. A Copy is anyone else's, on
// disk or behind a URL, and is only read. Neither is believed on its epoch or
// its holes: the records that verify under the trust file decide those.
//
// # Files
//
// A replica's data, a mirror's data, a backup and a seed all have one layout, the archive. So has a directory's
// own copy, which has only the log, and may lack any chunk. Any of them can be a source for an audit. Integers are
// big-endian, `uvarint` and `varint` are as in Go's `encoding/binary`, and hashes are those of RFC 6962. A node at
// level L covers 2^L entries.
//
// It has these files:
//
//   - `archive`: The stamp `cadastre archive 1`. Replicas up to 0.14.0 wrote `cadastre archive 4` for the same
//     layout, which is still read.
//   - `log/NNNNNN.seg`: A segment: entries from N × 2^20 on.
//   - `log/NNNNNN.hints`: Optional. Hints for that segment's chunks. It may be deleted at any time.
//   - `log/tree`: The hashes of the sealed chunks, and the holes.
//   - `log/NNNNNNN.tail`: A tail: entries from N × 65,536 on that are not sealed yet.
//   - `log/NNNNNNN.tail.spare`: Optional. A backup's second copy of that file, which an audit reads if the first is damaged.
//   - `documents/NNNNNN.pack`, `documents/erased`: Documents of segment N's entries, and what was erased.
//   - `epochs/NNNNNN.record`: The record of epoch N, as in docs/spec/trust.md.
//   - `checkpoint`: The newest fully cosigned checkpoint, as a signed note.
//   - `state`: Optional. A snapshot and its patches (docs/spec/state.md). Allow room for three plain snapshots.
//   - `quarantine`: Optional. The stamp `cadastre quarantine 1`, then the latest recovery's verdicts in binary
//     (docs/spec/rules.md). It counts only if it hashes to that recovery's quarantine root.
//   - `quarantine-ROOT`: Optional. The same, for the recovery with that quarantine root. Mirrors keep every
//     recovery's, and backups the older ones.
//   - `certificate-N`: Optional. The certificate (docs/spec/certificate.md) of the recovery that opened epoch N,
//     with its verdicts unlisted. A node that lacks it fetches it. It is `certificate-N.uncounted` until the node
//     has the verdicts.
//   - `fence`: Optional. On a replica, the trustees' order that closed its epoch.
//   - `history/`: A node's index for history and its change IDs. It may be deleted at any time.
//   - `copies`: Optional. The stamp `cadastre copies 1`, then one absolute directory or URL a line: where to fetch
//     what is absent.
//   - `filling`: Exists from when a node takes entries without their documents until its archive is next complete.
//     It names the first such entry, as in `cadastre filling from 7`. Anything else counts as 0.
//   - `manifest`: In a backup only.
//
// A stamp is a first line: the text, a space, and the text's CRC-32 (IEEE) as 8 hexadecimal digits. A file of an
// unknown version is refused. Every release's data still opens.
//
// Each item is: unit | entries | is the unit of.
//
//   - tile | 256 | stored hashes, checking and repair
//   - block | 2,048 | compression
//   - chunk | 65,536 | sealing and parallel work
//   - segment | 1,048,576 | files and dictionaries
//
// # What a node believes
//
// A node believes only its tree file and tails, which have checksums, and compares their root with a cosigned
// checkpoint when it starts. Its epoch and its holes are those of the records that verify under the trust file. It
// checks every entry against them each time that it reads one. An audit believes nothing.
//
// What each fault does:
//
//   - A torn write or flipped bit in a tail: The log opens shorter, and the rest comes from a peer. The old file
//     stays as `*.tail.damaged` (then `-2`, and so on) until its entries are sealed. Keep it: it may be their only
//     copy. The node, and whoever reads its directory, takes from it what hashes into the log. So do
//     its peers and audits, by its URL. A cut of the log adds `.left-*` to the name, and nothing reads it then.
//     So does a mirror that cosigns a new checkpoint while the file goes on past its log.
//   - A damaged tree file: It is rebuilt from the segments if the first tail confirms the result. Otherwise the
//     log opens empty and catches up.
//   - A record, segment, document or hints absent or damaged: Reads use another copy, and the file is mended from
//     it. With no true copy, a read fails.
//   - A hole that no record gives up: The archive is incomplete until another copy supplies those entries.
//   - A state file absent, or matched by no fully cosigned seal: A replica takes its seed's, fetches
//     (docs/spec/state.md) what differs from a peer, or else replays the whole log. Only an audit finds a forged
//     one that a seal matches.
//   - A full disk: The write fails and leaves nothing behind. Sealing and repairs are retried.
//   - A command cannot read back its scratch files: It fails with the cause, or with status 74. Run it again on a
//     sound disk.
//
// A node checks its whole archive at each start and daily, newest first. It logs `the archive is incomplete` for
// whatever no copy supplies, and keeps asking.
//
// A node that starts from a seed copies what that lacks from the `copies`, and shares no file with them, so it
// needs room for the whole log.
//
// A seed is verified before it replaces anything. Its log must match a fully cosigned checkpoint or, if it has
// none, end in the seal that opens its epoch. It is refused if it has a hole that no record gives up. It never
// replaces a log that goes on from it.
//
// A hole is a complete subtree, of which only the hash remains. Its entries are absent, and hashes inside it are
// stored as zeros. A node that still has all of those entries keeps them.
//
// # Segments
//
// A segment has no checksums. A node ends any hard or symbolic link before it writes one, so copies may share it.
// A first line with another number is another version: an audit calls that file unread, and a node replaces it
// only with whole chunks. Versions 0, 3, 5 and 9 are never used, since each is one flipped bit from 1. Any other
// change to the line is ignored as damage. A chunk is damaged if its length in the header is not that of its block
// table, or if it uses a word that neither it nor an earlier chunk adds.
//
// The fields, each after its length in bytes:
//
//   - 19: `cadastre segment 1\n`
//   - 8: N, which readers ignore
//   - 16 × 56: For each chunk: offset (8), length (8), number of its first word (4), its count of words (4), its
//     hash (32). All zero if absent.
//
// At each chunk's offset:
//
//   - count × 64: The words that it adds to the segment's dictionary. A word is a holder (32) and a key (32).
//     There are at most 2^20.
//   - 256 × 32: The hash of each tile.
//   - 33 × 8: Where each block starts, counted from the end of this table, and where the last one ends.
//   - The 32 blocks.
//
// A block is `uvarint` total length of its entries, then nine columns. A column is `uvarint` length, `uvarint`
// stored length, and the stored bytes: one Zstandard frame (window at most 1 MiB) if the lengths differ, or else
// the column itself. Neither the total nor the sum of the columns' lengths may exceed 32 times the block's size
// plus 131,072.
//
// The columns hold:
//
//   - `kind`: One byte for each step below.
//   - `stamp`: Two `varint`s a change.
//   - `low`, `high`: A word's number: one byte from `low`, plus 256 times a `uvarint` from `high`.
//   - `shape`, `number`: Ranges.
//   - `text`: Values of fields, each followed by a zero byte.
//   - `other`: All else. Sized bytes have a `uvarint` length before them.
//   - `random`: Signatures, state roots and contexts.
//
// A decoder starts each block with no forms, and with `context`, `seen`, `seq`, `run` and the 2,048 slots of
// `recent` all zero. It adds 1 to `run` before each entry, and works modulo 2^64. docs/spec/entries.md explains
// the bytes that come out.
//
//   - 0: The entry is absent.
//   - 1: The entry is sized bytes from `other`. Any entry can be stored so.
//   - 2: A seal: `02` and 32 bytes from `random`. Then `seen += run`, and `seq` and `run` become 0.
//   - 3: Any change. Take an opcode, a count of holders and a count of signatures, a byte each, from `other`.
//     Write the head; the holder of that many words; sized bytes from `other`, without their length; and the count
//     of signatures. For each signature write `01`; a word's key if the next byte of `other` is 1, or else 32
//     bytes from `random`; and 64 bytes from `random`.
//   - 4: No entry. `context` becomes 32 bytes from `random`.
//   - 5: No entry. Sized bytes from `other` become the next form: opcode, kind of record, a flag for partial
//     addresses, and up to 16 sized field names.
//   - 6 + n: A record change of form n. Take one word. Write the head; the word's holder; the kind of record; a
//     range; the flag, and another range if it is 1; the fields, sized, with each name followed by its sized value
//     from `text`; `01 01`; the word's key; and 64 bytes from `random`.
//
// The head is `01`, the opcode, `context`, and `seen` and `seq` as `uvarint`s, after adding to each its `varint`
// from `stamp`.
//
// A range starts with a byte from `shape`. If that is 0, the range is in `other` as it is in the entry. Otherwise:
//
// Each item is: shape | family | host bits h | slot s.
//
//   - 1 to 33 | IPv4 | shape − 1 | (3 × word + 1) mod 2,048
//   - 34 to 66 | AS numbers | shape − 34 | (3 × word) mod 2,048
//   - 67 to 131 | IPv6 | shape − 67 | (3 × word + 2) mod 2,048
//
// With x the next `uvarint` of `number`, `first = (x XOR (recent[s] >> h)) << h` and `last = first OR (2^h − 1)`.
// Then `recent[s] = first`. For IPv6 these are the high 64 bits, and the low 64 are all zeros in `first` and all
// ones in `last`.
//
// # Hints
//
// Nodes and backups keep each sealed chunk's hints (docs/spec/signatures.md).
//
// The fields, each after its length in bytes:
//
//   - 17: `cadastre hints 1\n`
//   - 16 × 40: For each chunk of the segment: offset (4), length (4, at most 1 MiB), the chunk's hash (32). All
//     zero if absent.
//   - The hints, at those offsets.
//
// Hints count only for a chunk with that hash. Copies may share the file.
//
// # The tree file
//
// `cadastre tree 1\n`; the count of sealed chunks (8); each one's hash (32); the holes in order, each as level
// (1), number within that level (8) and hash (32); and the SHA-256 of all that.
//
// A node ignores chunks that its tree file does not count.
//
// # Tails
//
// `cadastre tail 1\n`; the root of the tree before this chunk (32); and the CRC-32C of both (4). Then a frame for
// each entry that is not in a hole:
//
//   - 2: Position in the chunk.
//   - 2: Length.
//   - 4: CRC-32C of those four bytes, continuing from the chunk's number as if that were the checksum so far.
//   - 4: CRC-32C of the entry.
//   - The entry.
//
// In one directory an audit reads at most 128 tails, 16 GiB and 262,144 missing frames. Past those limits the
// source is unread, and the reason names a file.
//
// A node that is killed in a rewind may leave the old branch's chunk in a segment. Where an intact frame
// contradicts a chunk that the tree file does not count, the tail is that copy's log.
//
// # Documents
//
// A document is named by the index of the entry that brought it and by its hash. A pack is the stamp `cadastre
// documents 1`, then frames: index (8), hash (32), length (4), the CRC-32C of those (4), and the document. A
// document counts only if it matches its hash.
//
// After damage, a reader finds the next frame by trying each byte offset, here as in a tail. A pack with too many
// false frames to try counts as unread, and is never cut or rewritten.
//
// `erased` is the stamp `cadastre erased 1`, then index (8), hash (32) and their CRC-32C (4) for each erased
// document. Erasing adds to that list, and overwrites the document's frame with a blank one: a zero index and
// hash, the same length, and zeros.
//
// A listed document is not stored, served or fetched. But only the saved log decides what is erased
// (docs/spec/rules.md). At each start, and after a recovery, a node fetches again any listed document that the log
// does not erase.
//
// The daily check erases any copy that a dropped round left, and rewrites a pack that is damaged or mostly blank.
//
// The documents of quarantined entries, and personal data that its holder erased, may be nowhere. A node is
// complete without one once enough copies have answered (journal/erasures.md). While `filling`, it also waits for
// dropped mirrors. If those are gone for good, delete that file.
//
// # Change IDs
//
// A replica lists each chunk's changes, other than record changes, in `history/NNNNNN.ids`: `cadastre change ids
// 1\n`, the chunk's hash, the first 4 bytes of each ID in ascending order, and a CRC-32C of all that. A damaged
// list, or one of another version, is built again.
//
// # Over HTTP
//
// Replicas and mirrors serve their archives alike.
//
// These are the GET requests:
//
//   - `/log/checkpoint`, `/log/tile/...`: tlog-tiles (https://c2sp.org/tlog-tiles), with partial tiles of any
//     width. Entry bundles come in Zstandard or gzip if the client accepts it. Inside holes, hashes are zero and
//     entries empty. 503 if the node lacks that tile for now. The body `this copy has no true version of that
//     tile; ask another` says that its disk was read. A recovery can replace a tile, so where the spec advises
//     long caching, tiles are `no-cache` with an `ETag`.
//   - `/log/extent`: `cadastre extent 1\n`, the number of entries held (8), and the holes as in the tree file.
//   - `/log/tile/holding/N?count=C&nonce=HEX`: For C chunks of one segment from N on: the SHA-256 of the nonce
//     (32) and the chunk's entry bundles, or zeros if it is lacking. With `&words=L`: the SHA-256 of H and the
//     chunk's block table and blocks, where H is that of the nonce and the first L bytes of the segment's words. A
//     node works on two calls at once, and else answers 429. After 2 s it leaves out the remaining chunks.
//   - `/log/stranded`: 404, unless the disk has entries behind a damaged one. Then the damaged ranges, in JSON.
//   - `/log/tile/disk/...`: As `/log/...`, and on through those entries, unchecked. A lost one is empty.
//   - `/log/tile/held/N`: `held\n`, once the node has checked block N, of 2,048 entries. Only earlier releases
//     ask.
//   - `/archive/checkpoint`: The newest fully cosigned checkpoint, as at `/log/checkpoint`. Its cosignatures stay
//     fresh while the log is idle, though the file's do not.
//   - `/archive/segments/NNNNNN.index`: The segment's length (8), its header, and the words of each chunk in turn.
//   - `/archive/segments/NNNNNN.seg?at=A&length=L`, the same for `.hints`: Those bytes of the file, at most 64
//     MiB, unchecked. 404 if they are not there. A replica charges one lookup for each 4 KiB.
//   - `/archive/epochs/N`: The record of epoch N.
//   - `/archive/quarantine/ROOT`: The verdicts with that root, in binary, or else the latest that the node has.
//     Check the root.
//   - `/archive/set-aside/N/index?holder=ID&from=A&limit=L`, or with `numbers=` and up to 64 ranges: A proof from
//     the index of verdicts (docs/spec/certificate.md) of the recovery of epoch N: the first L matches from entry
//     A on. The node makes the index when it is first asked, and answers 503 meanwhile.
//   - `/archive/set-aside/N/entries?indexes=A,B`: Up to 32 entries from before that recovery, as in a page of
//     history, with proofs to its head. The list ends early after 1 MiB. It is compressed on request.
//   - `/archive/identity?url=URL&nonce=N`: The node's key, which for a replica is the log key, and its signature
//     of the SHA-256 of `cadastre/identity/v1\nURL\nN\n`, in hexadecimal. `none: ...` unless its own trust file
//     has it at that URL, or that is the socket which was called.
//   - `/archive/documents/INDEX/HASH`: One document. Signed.
//   - `/archive/documents?first=A&end=B`: A pack of the documents that entries [A, B) name, at most 2^20 apart.
//     Signed. The header `Cadastre-Vouches-For` is the log's size, or while `filling` that file's N. It is
//     streamed for as long as the reader takes 256 KiB in 30 seconds. A reader whose reply is cut asks for the
//     rest. It may add `&list=HEX`, the SHA-256 of each index (8) and hash (32) that the entries name, in order
//     of both. A mirror that holds or has erased just those then need not read its log.
//   - `/archive/documents/digest?first=A&end=B&nonce=HEX`: For the documents of that pack, each taken once, the
//     XOR of SHA-256(nonce (32), index (8), hash (32), document). Signed.
//
// A signed request first gets 401 and `WWW-Authenticate: Cadastre CHALLENGE`. The challenge holds for ten minutes,
// at that process only. The client sends `Authorization: Cadastre KEY CHALLENGE BODYHASH SIGNATURE`, in
// hexadecimal, where BODYHASH is the body's SHA-256 and the key signs the SHA-256 of:
//
//	cadastre/request/v1\nCHALLENGE\nMETHOD\nPATH-AND-QUERY\nBODYHASH\n
//
// A node could relay another's challenge, so the client signs only for:
//
//   - a replica's or mirror's URL in the newest signed record, or the same with `https://`;
//   - one for which `/archive/identity` gave a proof, by that record's log key or a mirror's, within ten minutes;
//   - an IP address or `localhost`, if the challenge was given at that very socket. Bytes 8 to 23 of a challenge
//     begin the SHA-256 of the node's `ADDRESS:PORT`.
//
// Of a trust file's URLs, only the first two kinds are sent documents.
//
// A challenge may end in `.` and a node's public key, and then only that node takes the request. A mirror's
// challenges for the log key's calls always do, and the leader signs none that names another mirror. A node adds
// the key itself when it asks a mirror of an earlier epoch for documents.
//
// From any other URL in its list of copies, a node fetches entries but no documents.
package archive
