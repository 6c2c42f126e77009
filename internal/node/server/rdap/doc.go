// Package rdap answers RDAP queries for networks, AS numbers and entities
// (RFC 7480, 9082 and 9083, and the NRO RDAP profile with cidr0).
//
// Every response ends with the members cadastre0_checkpoint and cadastre0_proof.
// It is a pure function of its URL and a [reading.Reading], so [Verify] checks a
// saved response by writing it again.
//
// # Paths and members
//
//   - `/ip/NUMBERS`, `/autnum/NUMBER`: The most specific object that covers them all, its holder and abuse
//     contact, and an `up` link. The free pool's are `administrative`. So is the object given for a range that is
//     partly or wholly here, but in no one object.
//   - the same, with `?record=holding` or `?record=RANGE`: The holding, or the assignment of that name, in place
//     of the most specific object. Links use it for an object that another hides, and in a holder's lists.
//   - `/entity/HANDLE`, `/entity/ID`: The holder and up to about 100 of its holdings' objects, without fields, and
//     a `next` link if it has more.
//   - `/entity/abuse:NUMBERS`: The abuse contact of a record that has its own `abuse-mailbox`.
//   - `/domain/ZONE`: The delegation of a reverse zone, or else of the closest zone around it, with its `network`.
//     Each `ldhName` ends in a dot.
//   - `/help`: This list, and the notices.
//
// An object's handle is its range. An assignment that fills its holding has `-assignment` after it, and a piece of
// a split one that shares its range has `-of-` and its name. The abuse contact is the object's own
// `abuse-mailbox`, or else that of the nearest object around it, or else the holder's.
//
// An order that keeps assignments can leave one across two holders. In RDAP and WHOIS, a query for one holder's
// numbers then shows only that holder's part of it, and an answer that shows all of it names no holder. An object
// that spans tens of thousands of holdings names none either, since the proof would pass 4 MiB.
//
// The status is 404 if nothing matches or a handle is shared, 400 for a bad query, 501 for forward domains and
// searches, 429 past a limit, and 503 while the replica catches up.
//
//   - `name`, `type`, `country`: `netname`, `as-name` or `name`; `status`; `country`, each without a trailing
//     comment
//   - `events`: The earliest date in `created`; the latest in `last-modified` or `changed`. Dates start with the
//     year. The log has no clock, so these are the signers' word. "Last changed" is left out once another field
//     has been edited without it.
//   - A network's `geofeed` link (RFC 9877): The `https` URL in `geofeed`, or else in a line `Geofeed URL` of
//     `remarks`. A holder's lists lack it, so `geofeed1` is not claimed.
//   - `vcardArray`: `org-name` or `name`; `address`, `abuse-mailbox` (the preferred `email`), `e-mail`, `phone`,
//     `fax-no`
//   - `remarks`: `Origin` says which entry last wrote the object, and if it is imported or an order. Then every
//     field, under its own name.
//
// # The pool's links
//
// Each item is: field | value | if unset or malformed.
//
//   - `terms-of-service` | An `https`, `http` or `mailto` URL of up to 512 ASCII characters | `/help`
//   - `inaccuracy-report` | The same | The pool's entity, which shows its `e-mail` and `phone`
//   - `port43` | The WHOIS server's host name or address, without a port | Left out
//   - `source` | The `source:` of objects that were not imported with one, such as routes. Set it to the old
//     database's name. | WHOIS has the registry's name, and an export the name in its delegated rows
//
// # Departures
//
//   - NRO profile, 6.1 and 6.2: Numbers that have left it are 404, and no redirect, until the other registry's URL
//     is set.
//   - NRO profile, 4.4: The log has no clock, so an object has events only if its fields give dates. A domain has
//     none.
//   - NRO profile, 4.5: It does not know IANA's special-purpose numbers, so no status is `reserved`.
//   - RFC 9083, 4.1: The extension `cadastre0`, which holds the proof, is not registered with IANA.
//   - RFC 9082, 3.1: Paths take ranges too. Self links use them, since an object need not be a prefix or one AS
//     number.
package rdap
