// Package backup makes and checks signed copies of a running node's archive.
//
// A backup is an archive that ends at a fully cosigned checkpoint, so it also
// serves as a seed and as a source for an audit. Its manifest lists every file
// and is signed by a registrar key. That signature says who made the copy and
// no more, since a thief of the key can sign a rewritten one. What proves the
// history is the checkpoint, so Check hashes every entry against it.
//
// # What the check proves
//
//   - The files are exactly those in the manifest, and its signature is good.
//   - The signer is given with `--signer`, as a replaced key must be. Or no recovery ruled it stolen, and it is a
//     trustee's, an operator's in the latest recovery's record, or a registrar's. That key must have the transfer role
//     by the trustees' records and the backup's properly signed changes, and the registry must still show it. Any other
//     signer sets `signer_doubt`. With no fresh answer, the commands warn, and set `signer_unconfirmed`.
//   - Its only holes (package archive) are those that the trustees gave up.
//   - The checkpoint is fully cosigned, and every entry hashes into it. So the history is the witnessed one,
//     whoever signed the manifest.
//
// Both commands ask the registry, or else the witnesses, whether a recovery has come since. They also count the
// documents that the log names and the backup lacks. It does not say whether the changes were authorized: that
// takes an audit. With `--json`, both commands print `checkpoint`, `cosigned`, `signer`, `files`, `bytes`,
// `missing_documents`, `missing_verdicts` and `before_recovery`. An absent document is missing unless the log
// erases it, or a recovery quarantined its entry. The backup's own list of erasures does not count.
//
// # The manifest
//
//	cadastre backup 1
//	file SHA-256 "PATH"
//	...
//	signature KEY SIGNATURE
//
// There is a `file` line for every other file, with its path quoted as in Go. Hashes, the key and the signature
// are hexadecimal. The key signs the SHA-256 of `cadastre/backup/v1\n` followed by all the lines before the last.
package backup
