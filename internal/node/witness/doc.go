// Package witness is a cosigner's disk and its HTTP server.
//
// A [Store] makes package gate's decisions durable before anything is signed. It
// holds only signed checkpoints and the trustees' statements: no key, and nothing
// that depends on one. Its history is thinned as it ages, from every checkpoint to
// one an hour. It takes the time as an argument, so a simulation can drive it.
//
// A mirror cosigns through a Store too, and mounts the same [Routes].
//
// # A round
//
// An epoch of the new kind is said to escrow. In its rounds (package replica), a witness keeps two trees, which
// both start at the record's head.
//
// Each item is: tree | moves to | shown in.
//
//   - Voted | A checkpoint that extends it, at the request of the latest term | `status`
//   - Last | An escrowed note (docs/spec/trust.md) that extends it, whoever sends it. If that is at least as large
//     as Voted, it releases the vote: Voted moves there too. | `status`, and the answer to a fence
//
// Two quorums of votes share an honest witness, so escrowed notes form one chain, and an honest mirror holds each.
// A fence stops both steps.
//
// In any other epoch a witness cosigns only its last checkpoint again, its floor, or the epoch's opening. So the log
// grows no further (docs/spec/old-logs.md) until an upkeep.
//
// # Starting
//
// A witness or mirror cannot tell whether its disk is old. So at each start it answers `status`, `fence` and
// `epochs` at once, but cosigns only after a survey (journal/witness.md) of the witnesses, in which at most 15 of
// 40 may be silent. A claim of a newer epoch or a fence counts only with the trustees' signed statement.
//
// The floor is the largest checkpoint that 10 of them list. Its votes, and the first checkpoint that it cosigns,
// must extend both the floor and its own last one. If the floor was a lost round (package replica), a later survey
// replaces it.
//
// That takes two consistency proofs, which `advance` asks for at once. `add-checkpoint` checks the proof from the
// witness's own size, and answers 409 with the floor's: send the same checkpoint with a proof from there.
//
// # Calls
//
// Each item is: call | request | reply.
//
//   - `POST /add-checkpoint` | As in tlog-witness (https://c2sp.org/tlog-witness); up to 128 KiB | One cosignature
//     line
//   - `POST /advance` | JSON, below; up to 128 KiB. Only in an epoch that escrows. | JSON, below
//   - `POST /holds` | JSON: see Holds | JSON
//   - `GET /ORIGIN-HASH/checkpoint` | As in tlog-witness | The last checkpoint cosigned for that origin, with its
//     last cosignature. For a closed epoch, or just after a restart, it may be the first.
//   - `POST /epochs` | Consecutive records (docs/spec/trust.md), joined | Empty, once they are on disk
//   - `POST /fence` | Any such records, then a fence order | The signed answer, once the order is on disk
//   - `GET /epochs?after=N` | none | The records after epoch `N`, then the newest epoch's fence order, if any
//   - `GET /status?nonce=HASH&probe` | `probe` is optional | JSON, below
//   - `GET /clock?epoch=&from=&around=` | All optional | A signed page of rows
//   - `GET /retained?low=&high=&limit=&epoch=&kept` | All optional | A JSON list of signed notes
//
// No call is authenticated, since every request that changes anything is signed.
//
// The statuses mean:
//
//   - 400, 403, 404, 422: As in tlog-witness. 403 also for a statement that does not verify, and in an epoch that
//     lists the key as a mirror's. After 404, send the epoch's record.
//   - 409: Start again from the number in the body: a tree size for a checkpoint, an epoch for statements.
//   - 410: The epoch is fenced.
//   - 412: The request is of an earlier term than the one in the body, or needs a term and has none.
//   - 413, 429: Too large; or too many searches at once, at which addresses take turns. All bodies share 96 MiB
//     while they arrive.
//   - 428: `add-checkpoint`: the note is neither escrowed nor the last one cosigned, or the epoch needs an upkeep.
//   - 503: The survey is not complete.
//
// Accepting a record moves the witness to that record's head, even off a branch that it cosigned. Its old size in
// the new epoch is the head's size, where tlog-witness has 0. It also departs from tlog-witness v1.1.0 in the
// statuses 410, 412, 428 and 503, and in the second 409 after a start. Another log's origin may have spaces, as
// Go's checksum database's has. There is no `sign-subtree`.
//
// `advance` takes `escrowed`, `vote` or both, and applies them in that order. Each has a `note` and up to 8
// `proofs`, from the sizes at which the witness may be. None is needed from size 0 or from the note's own size.
// `vote` needs a `term`.
//
//	{"escrowed": {"note": "NOTE"},
//	 "vote": {"note": "NOTE", "proofs": [{"from": 5000, "hashes": ["ROOT"]}]},
//	 "term": {"number": 7, "signature": "SIGNATURE"}}
//
// A step that cannot be taken leaves the other alone, and the reply is still a 200.
//
// The keys of the reply:
//
//   - `voted`: Voted with the log's signature, and the witness's vote (docs/spec/trust.md) if it is the tree that
//     was asked for. Absent at the record's head.
//   - `last`: The escrowed note of Last, with a fresh cosignature unless it is below the floor. Absent at the
//     record's head.
//   - `need`: The sizes from which a proof was missing
//   - `refused`: Why a step was not taken
//
// `status` gives `epoch`, `fenced`, `ready`, `recent` (the epoch's last trees, up to 8, or 64 if it escrows,
// each with `size` and `root`, oldest first), `log_signature` (on the last of them) and `signature`. The witness
// signs SHA-256 of these lines, each with a newline: `cadastre status v1`, the registry's identity, the nonce, the
// epoch, `true` or `false` for fenced and for ready, the log signature, and `SIZE ROOT` for each tree. In an epoch
// that escrows, a witness adds the notes `voted` and `escrow`, and signs `voted SIZE ROOT` as one more line.
// `lines`, which is not signed, is the newest version of the record that the cosigner reads. `rules`, not signed
// either, is the newest version of the rules that its release knows; 0.14.0 gives none. `term`, not signed either,
// is the highest term that it has heard in the epoch, if any. `disk_fails`, also not signed, is `true` if the disk
// takes no new file of 64 KiB. The witness tries that when asked with `probe`, and after a start or a failed
// write, when it fails `/healthz` and cosigns nothing until the disk works.
//
// `retained` gives checkpoints with sizes from `low` to `high`, in epochs up to `epoch`, in order of number.
// Each has the log's signature and the cosignature that it was first given. If there are more than `limit` (at
// most 256), they are evenly spread and include the first and the last. A `limit` of 1 gives the last. `kept`
// leaves out those past the head on which the next epoch opened.
//
// A header must arrive within 5 s and a request within a minute. One address, or IPv6 /64, may hold 2,048
// connections. Idle ones cannot keep a record out.
//
// # Terms
//
// To shut out a lost round (package replica), a leader adds `?term=N&signature=HEX` to `add-checkpoint`, except
// for stock witnesses. The log key signs SHA-256 of these lines: `cadastre term v1`, the origin, the cosigner's
// key in hexadecimal, and `N`. A cosigner stores the epoch's highest term before it signs, and refuses a request
// with a lower one. Once it has heard a term, it also refuses a new checkpoint with none.
//
// For a vote the lines are `cadastre vote term v1`, the checkpoint's three, the key and `N`, and a term is always
// needed. Neither rule binds a cosigner that has cosigned nothing in the epoch, since a recovery opens one with no
// term.
//
// # Holds
//
// A witness keeps the latest list of the operators' holds (package replica), and does not read it. A list has
// `epoch`, `number`, a `body` of up to 256 KiB in base64, and the log's `signature` of SHA-256 of the lines
// `cadastre holds v1`, the origin, the number and the body's SHA-256. It must be of the present epoch, fenced or
// not, or of the one before until the witness sees an upkeep's first round. A recovery voids it.
//
// A request has a `nonce`, the `epoch` and `number` that the sender knows as `have`, and may `offer` a list. The
// reply has those that the witness then `keeps`, its `list` if that is later than `have`, and its `signature` of
// SHA-256 of the lines `cadastre holds kept v1`, the registry's identity, the nonce, the epoch and the number.
// Its `time`, in Unix seconds, is not signed. With `former`, the reply is of the list that the last recovery
// voided, if the witness still has that.
//
// # What a witness keeps
//
// Each item is: file | holds | for | dates an entry to.
//
//   - `latest` | the last checkpoint of each second; in an epoch that does not escrow, every one | the last 3,600
//     | a second, for an hour
//   - `minutes` | the first of each minute | the last 2,880 | a minute, for 2 days
//   - `ten-minutes` | the first of each ten minutes | the last 8,640 | ten minutes, for 60 days
//   - `hours` | the first of each hour, and each epoch's first and last | ever | an hour
//   - `statements` | the records after the founding, and the fence order | ever | none
//   - `standing-0`, `standing-1` | in an epoch that escrows: the term, Voted, Last and its escrowed note | until
//     the next call but one | none
//   - `term` | in other epochs: `cadastre term 1 epoch E term N`, a space and that text's CRC-32 in hexadecimal.
//     Ignored if damaged. | until the next term | none
//   - `holds` | `cadastre holds v1`, a space and that text's CRC-32 in hexadecimal, then the latest list in JSON.
//     Ignored if damaged. | until the next | none
//   - `forks/ORIGIN-HASH` | the first two roots that a log signed for one size: two signed notes, with an empty
//     line between | ever | none
//   - `format` | `cadastre witness v1 registry ID`, a space and that text's CRC-32 in hexadecimal. Rewritten if
//     damaged. | none | none
//   - `logs/` | each other log's last checkpoint, as a note, named by origin hash. While one is damaged, only that
//     log is refused, with 503. | none | none
//
// The first four are rings of 120-byte slots, with numbers in big-endian order: epoch (4 bytes), size (8), Unix
// time (8), root (32), the log's signature (64), and a CRC-32C of those (4). A slot with a bad CRC is skipped. The
// next slot to write follows the one with the highest checkpoint number. After six years the directory takes 7.77
// MiB, without holds (`go test ./internal/node/witness -run YearsOfVotes -years 6 -v`, on a simulated clock).
//
// If a whole period has no checkpoint, the three thinned rings also keep the last one before it. That goes in the
// slot after the first one since, to say that none lies between them, and the next write leaves it there.
//
// A standing is `cadastre standing v1` and a newline, a sequence number (8), the record's digest (32), the term
// (8), Voted's size (8), root (32) and log signature (64), Last as a slot, the escrowed note after its length (4),
// and a CRC-32C. The good one with the higher number counts. Nothing is signed before it is on disk, but a power
// cut can cost the rings their last seconds.
//
// # Dates
//
// The log has no clock, so entries are dated by what the witnesses retain. `GET /clock` gives that as rows, in
// order of size, for epochs up to `epoch`. It leaves out those past the head on which the next such epoch opened.
// A page has up to 8,192, from the last that is no larger than `from`. With up to 256 `around=INDEX`, it has
// instead the row on each side of those entries.
//
// A row is the epoch (4 bytes, big-endian), size (8), Unix time (8), root (32), and a byte that is 1 if nothing
// was thinned out since the row before. The page ends with the witness's signature of SHA-256 of the lines
// `cadastre clock v1`, the registry's identity and `epoch=E&from=F[&around=I...]`, and then the rows.
//
// An audit keeps each witness's rows, about 3.6 MB after six years, and a trustee only those from its base on.
// Rows that the head does not contain date nothing.
//
// The bounds are:
//
//   - An entry was logged before: the 10th earliest of the witnesses' first times on it, since 9 may lie
//   - It was saved after: the time until which 25 witnesses had not cosigned it
//   - A ruling's `since` starts at: the 10th largest size that a witness had reached before that time
//
// More witnesses only narrow these. An audit goes on once 19 have answered. For a `since`, or a transfer that may
// have lapsed, it waits once for the rest, for 20 s or more. The index for a `since` is kept in the directory, and
// holds for the rest of that epoch.
package witness
