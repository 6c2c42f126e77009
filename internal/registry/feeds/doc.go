// Package feeds writes the routes and delegations of a state in the forms that RTR servers,
// validators and name servers read, once or continuously.
//
// Every byte is written from parsed values, so no holder's text reaches a file as it was typed.
//
// # Files
//
// Each item is: `--format` | in `--feeds` | has | says that it is unsealed by.
//
//   - `vrp` | `vrp.json` | `roas`, as `stayrtr -cache` reads them, and `aspas`, which StayRTR up to 0.6.4 ignores.
//     Each route's `ta` is the registry's name. `metadata.buildtime` is when the checkpoint was cosigned. |
//     `metadata.sealed: false`
//   - `slurm` | `slurm.json` | The routes as assertions of RFC 8416. It has no filters, so it withdraws nothing
//     that RPKI publishes. | A `comment` on each, which is otherwise absent
//   - `zone` | `delegations.zone` | Every NS and DS record, under absolute names, and no SOA | The line `;
//     unsealed`
//   - `zone` with `--zone` and `--zone-ns` | `NAME.zone` | That zone whole, ready to be signed and served. `--out`
//     must name its earlier file, if any, since only that shows whether new `--zone-ns` need a later serial. | The
//     same
//
// `--as0` adds routes from AS0 for the free pool, so that announcing free or recovered numbers is invalid. A zone
// goes to the most specific prefix that delegates it. One below another delegation is left out, and `route
// reverse` warns of that.
//
// A follower replaces each file whole when its data changes, and otherwise every ten minutes. It leaves them alone
// while it is behind. A file that it cannot write holds up no other. Both show as a `problem` in `/v1/status`.
// After a forgery it goes on from the legitimate state, which no checkpoint seals, while `export` writes nothing.
//
// # Filters
//
// A follower's WHOIS port also answers `bgpq4 -h HOST:PORT`. It knows IRRd's `!!`, `!a`, `!g`, `!6`, `!i`, `!n`,
// `!s`, `!t`, `!v` and `!q`. These answers have no proof, so run the follower yourself.
//
// A filter has every route in this registry whose origin the set leads to, and no other registry's routes. A route
// gives only its own prefix, whatever its maximum length.
//
// After an error reply, `bgpq4` prints a short filter and exits with status 0. So in these cases the follower
// closes the connection, which makes `bgpq4` fail, and logs why.
//
//   - The follower is behind. Or its checkpoint was cosigned over 10 seconds ago, and no quorum of witnesses shows
//     that it is still the last.: Keep the last filter, and check the follower's links.
//   - `-S` or `SOURCE::` names any source but this registry: Name none, or the one that `!s-lc` gives.
//   - The set, or one that it leads to, is not here, and may be another registry's: its name does not begin with
//     one of this registry's AS numbers. Route sets count as such.: To do without all that it leads to, give `-S`
//     with this registry's name. Then no customer can stop your filter by adding one. Or name some, as in `EXCEPT
//     AS-THEIRS`; the log has up to 100.
//   - A set leads to an incomplete one, or to over 10 million members: Have its holder mend it, or use `EXCEPT`.
//   - A query passes 1,024 bytes: Shorten it.
package feeds
