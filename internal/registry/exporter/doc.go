// Package exporter writes the registry for other systems: whole, as a
// delegated-extended file or an RPSL dump, or as the differences since a
// checkpoint.
//
// Downstream systems check no proofs, so an export takes nobody's word for the
// state. It replays the witnessed log, and refuses if the result is not the
// state that the log seals. Holders write their own fields, so no field is
// trusted to say who holds what, or to be fit for a column.
//
// # Refusals
//
// An export trusts no mirror, replica or `--source`. It replays the log to the newest fully cosigned checkpoint,
// checks every signature, and prints that checkpoint's age. It writes nothing if:
//
//   - the result is not the state that the checkpoint seals, or has an irregular change, as during an intrusion;
//   - without `--source`, the witnesses or your memory show a later checkpoint than the nodes;
//   - a recovery has its record but no replica serves yet, unless the seed is a `--source`;
//   - a `--source` cannot be read within 2 minutes, since that one may be the newest.
//
// # Files
//
// An imported pair of files comes out with the same rows and objects, and importing those gives the same registry.
// The export makes up objects for a held row that had none, and for its holder. A comment before each says so, and
// an import then adds no field.
//
// Who holds what comes from the holdings, never from a field. A field that does not fit its column is not used.
//
//   - The header's serial: The checkpoint's size, plus 10<sup>11</sup> for each epoch after the first, so it never
//     falls. A comment gives the checkpoint's number.
//   - The end of its period: The day of the checkpoint's freshest cosignatures
//   - The rows: Sorted, with IPv6 ranges cut into prefixes. How a holder divides or joins its records cuts no row
//     and changes no date.
//   - A row's id: The holder's handle. If that is shared or is no valid id, as for the pool, the first 32 digits
//     of its identity.
//   - Its country and date: After a transfer, the holder's country and the transfer's date. A holder with no
//     `country` has that of its founding rows, if they agree. What is not known is `ZZ` or `00000000`.
//   - Its registry and extensions: The imported ones, or the registry's own
//
// RPSL objects are in UTF-8, with full keys and their attributes in a standard order.
//
//   - An object's `org:` and `source:` are the imported ones or the registry's own. What a holder writes as `org`,
//     `source` or `duplicate-objects` becomes a `remarks:` line.
//   - No holding's `org:` names another holder, and no object in the pool's numbers names any. An `organisation`
//     has its imported key, or else the holder's id.
//   - An imported `org:` follows its holder's new handle. It becomes a `remarks:` line once the numbers are sold,
//     if a holder has since taken that name, or if `--accept-loss other-holder` overruled it. An `aut-num` then
//     has its holder's `org:`.
//   - Two records that have one range are both written. The one with the smaller name is last, and an import makes
//     the last the record.
//   - In a row of several AS numbers, an assignment's object takes the place of the row's. A record of more than
//     1,024 AS numbers is an `as-block`.
//
// # Transfers
//
// `--format transfers` is version 4.0 of the NRO's transfer log, and reads the whole log again. It has each
// transfer that stands and to which the pool is no party, dated by its draft, with the names and countries that
// the holders had then. No entry records a merger, so name the entries of those in every run, as in `--merger
// 52817,60311`. `cadastre history` gives the numbers. Any other is a `RESOURCE_TRANSFER`. Those with the registry
// `unknown` are only counted, in a remark.
//
// # Differences
//
// Across a recovery, the lines also restore whatever a quarantined change touched, and have `undone: true`.
//
// `since_was_forged` says that the replicas were serving a forged state at that checkpoint. The lines undo every
// forgery that is in the log. An intruder can also alter the served state without logging anything, so a system
// that copied lookups at that time should take a full export. If a recovery gave up entries or a branch, `--since`
// an earlier epoch is refused.
//
// `--since` takes as long as an export did at that checkpoint.
package exporter
