// Package trust says whom to believe: the trustees' statements, and the rule
// for a fully cosigned checkpoint. It does no I/O and reads no clock.
//
// A registry's life is cut into epochs. Each is opened by a [Record] that the
// trustees sign, which fixes the epoch's [Config]: log key, witnesses, mirrors
// and trustees. Each but the newest was closed by a [Fence], and the next record
// carries a quorum of the witnesses' [Answer]s to it. A [Chain] is the records
// verified so far. The trust file is a chain written down, usually only its
// founding record. Clients, witnesses, mirrors and replicas all extend theirs
// with the same code.
//
// Three things keep a stolen log key, and the witnesses of an old epoch, from
// reviving that epoch:
//
//   - No record is accepted without a quorum of answers from the epoch before.
//     Two quorums share an honest witness, so the old epoch can never gain a
//     fully cosigned checkpoint that its answers do not account for.
//   - A chain never swaps or drops a record, and [Chain.Follow] refuses any
//     checkpoint of an earlier epoch, however well signed.
//   - An epoch's origin line holds its record's hash, so every cosignature is
//     also a vote for that one record. Follow moves to a new epoch only with a
//     fully cosigned checkpoint, so never to an attempt that was abandoned.
//
// A newcomer who has only the founding record can still be shown the last
// checkpoint of a closed epoch. Its age gives it away.
//
// Statements are plain text, so that trustees can sign them offline and apart.
// docs/spec/trust.md gives the formats.
package trust
