// Package watch tells a holder of every logged change that concerns it.
//
// An intruder on the replicas can get a forged change cosigned, but only once
// the mirrors hold it. So a member who reads every entry from a mirror, and
// hashes them all into a fully cosigned checkpoint, cannot be kept from seeing
// it. Watching judges nothing: it shows who signed, and the member knows whether
// that was them. Of a base that the trustees vouched for, it need read only its own entries: see Basis.
//
// What a watch reports is a function of the log and of its
// Position. The feed supplies proven entries and verdicts, and a filter marks them.
//
// # Marks
//
// Each item is: it marks | under `--json` | if.
//
//   - `CONFIRM` | `confirm` | It is an order, or not everyday work, whoever signed it: a sale or purchase, an
//     erasure, new evidence, a route, provider, AS set or reverse delegation, or a change to your contacts, their
//     details, your thresholds or your facts. Or it was drafted no later than the last change to the same thing,
//     as one that is logged again was.
//   - `ORDER` | `order` | A quorum of the trustees signed it, as your last resort. It is `foreign` too, unless you
//     also signed.
//   - `NOT signed` | `foreign`, with the `reason` `unknown-key` or `too-few-keys` | None of the keys that count
//     signed it, or too few with the role and the range that it needs, or fewer than you demand.
//   - `NOT a change` | `foreign`, `stale-change` or `unknown-operation` | It was signed before a recovery, or is
//     dated ahead of the log. Or the registry's rules do not have it.
//   - `NOT the holder's` | `foreign`, `another-holder` | It is another holder's change to your numbers.
//   - `were sold` | `foreign`, `sold-numbers` | The same, at numbers that your keys or the trustees signed away.
//
// Only this everyday work has no mark, if enough of your keys signed it:
//
//   - A change to an assignment, unless it may state a fact as the registry's word, as a country does beside the
//     status `ASSIGNED PI`.
//   - An edit of a holding's record that names no fact and no routing field. Deleting or replacing one is marked,
//     since that wipes its facts and routes.
//   - A change to your own `descr` or `remarks`.
//
// It warns of a fence, and after 30 s without a fresh checkpoint, since silence proves nothing. With `--once`,
// that silence is a failure, and so is being stopped early. In a fenced epoch the watch takes the last checkpoint
// from the cosigners themselves, and `--once` fails unless a quorum of witnesses show nothing later.
//
// Which keys count. Any logged removal, revocation or higher threshold takes effect at once, valid or not. A new
// key, role or lower threshold counts only if enough of your managers or the trustees signed it, after the watch
// began and after the last change to the same thing, which for `routing-threshold` is any of your fields. So a key
// that an intruder added or brought back never counts. If a true key is left out, the watch says so (`relist`).
// Run it once with `--relist`, which takes the registry's lists as a first run does, less the keys that are newer
// than its position.
//
// Which numbers are watched. Any transfer that names you adds its numbers, and only `--drop` takes any away, so
// stolen ones are followed as they are resold. `--drop` spares what the registry lists as yours. `watch POOL`
// needs no `--drop` for numbers that the registrar allocated.
//
// # A holder's past
//
// A first watch lists your contacts, routes, providers, AS sets and reverse delegations on standard error (`believes` and
// `in_force` under `--json`). All but the contacts are on the registry's word, and `--from 0` proves them.
//
// A first watch, `--relist` and `--from 0` take your past from the newest base (docs/spec/bases.md) that a quorum
// of trustees vouched for, and name them on standard error (`base` under `--json`). The base counts the entries
// that name you, and lists every invalid change, so no replica or mirror can leave one out. That takes 200 to 1,000
// bytes for each of your entries, and 100 to 150 for each entry after the base. Every mirror, or else a quorum
// of witnesses, must answer, or the watch reads the whole log.
//
// These are complete only on the word of a replica, or of two mirrors, and the watch says `NOT PROVEN` where any could matter:
//
//   - `unproven`: Others' valid changes to watched numbers that you did not hold, as after a sale, or a theft that
//     nobody has ruled on. The sale or theft itself is proven.
//   - `unproven_assignments`: Your imported assignments, whose status can mark a change to a country
//   - `unproven_junk`: Changes that the rules of their day did not know, which have no effect
//
// `--whole-log` proves all, and believes no trustee. The whole log is also read if there is no base, if the
// nodes give too few entries, if yours exceed 16 million or a third of the log, and for `POOL --from 0`. Events
// wait until your contacts have been checked, and none is lost meanwhile.
//
// # Positions
//
// On stopping, the watch prints the position to go on from (`from` under `--json`). Give it back with one `--from`
// for each holder, and the watch needs no replica, once its contacts have been checked. It stays with the
// position's holder if the handle is gone, and fails if the handle names another. Earlier releases' positions
// work. With one of 0.7.0 or earlier, it checks the contacts afresh.
//
//   - `EPOCH:ENTRY:HOLDER+NUMBERS=REST`: All that the watch knows. A range with a minus is left out of the
//     numbers: `+-10.1.5.0/24,…`.
//   - The same, with `#DIGEST`: A list of over 1,000 ranges, about 50 keys or a few hundred assignments with facts
//     is in the file of that name, under `watch/` in the client's memory. Without that file the watch takes the
//     registry's list. If the numbers differ, it warns that it may have missed a theft, and `--once` fails.
//   - `EPOCH:ENTRY`, or an index (`next`): Events may repeat. Unless the client's memory has a whole position at
//     that entry, the watch warns, and takes the contacts as `--relist` does. It watches the numbers that one from 0
//     would by then. It fails if the entry is beyond the log.
package watch
