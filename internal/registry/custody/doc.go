// Package custody drafts the changes that begin and end a custody: the trustees'
// orders that appoint a custodian, and a member's claim. docs/moving-in.md has the steps.
//
// # The mark
//
// Lookups (`"custodial": true`), WHOIS and RDAP say that a holder is custodial. Lists of more specific records,
// which show no holder's fields, do not. They go by the holder's field `custody`, its mark. A mark counts for
// nothing if a contact wrote it, or if it was added after the import and the registry has no custodian. A saved
// lookup does not prove that there is a custodian, so for a holder that was marked after the import, `verify` adds
// `"custody_unconfirmed": true`.
//
// # Claims
//
// Either of the registry's keys can sign elsewhere first, with `custodian sign`. Both commands refuse a bundle
// that does anything more, or whose holder is not custodial. A claim is three changes. The first adds the member's
// key, and from then on the leader refuses the custodian there. It is refused if the holder has any other key. The
// member alone signs the others, which remove the custodian and the mark. If those were not saved, or the trustees
// gave the member its key, `holder claim` without `--out` finishes it.
//
// A member can write any `organisation`, so lookups find it only by a key from the import, or by its handle. A
// claim therefore stops if the holder got its key from a later dump. The registry then runs `cadastre holder set
// HOLDER handle=KEY`, and `reconcile` so that the rows keep their id. An imported id then no longer finds the
// holder. If the key cannot be a handle, `holder set HOLDER organisation=` gives it up.
//
// Exports then treat the holder as any member: an `org` or `source` that the custodian wrote becomes a remark, and
// alike parts of one row are joined.
//
// Each item is: field | on | who writes it.
//
//   - `custody`, the mark | a holder | The trustees, in the import, or the custodian and the registrar together,
//     in an enrolment. It can be removed only once the custodian is no contact.
//   - `custody-id` | a holder | The same enrolment
//   - `dump-dates`, the age of the last dump | `OTHER-REGISTRY-OLD-DATABASE` | The trustees, in the import, and
//     then the custodian, in `reconcile`
//   - `custodian-keys`, the present one first | the pool | The trustees' order
package custody
