// Package whois answers WHOIS queries (RFC 3912) with the RIPE database's
// everyday flags, in RPSL.
//
// Every answer ends with its proof, in comments. It is a pure function of its
// query and a [reading.Reading], so [Verify] checks a saved one by writing it again.
//
// # Queries
//
// A query is one line of at most 1,024 bytes. Answers are RPSL in UTF-8, and end with two blank lines.
//
//   - none: The most specific object that covers the numbers, and its holder. Or the holder with that handle, the
//     domain of that name, or the AS set. A set is found by its full name, and by the one that it was imported
//     with. Only a full name is denied with proof.
//   - `-x`: Only an object with exactly that range
//   - `-l`, `-L`: The next less specific object; all that cover the numbers, outermost first
//   - `-m`, `-M`: The outermost more specific objects; all of them. Both name each holder without listing it.
//     Routes, domains and sets follow the networks, and a page of those may be empty.
//   - `-i org HANDLE`: A holder's holdings. A record that spans several stands for them.
//   - `-r`: No `organisation` after the objects
//   - `-B`: Also show `e-mail`, `notify` and the like. They are public, and in the proof either way.
//   - `-b`: Only each object's key, holder and `abuse-mailbox`, inherited as in RDAP. With `-m` or `-M`, a page
//     has about 25 objects.
//   - `-T CLASS,...`: Only `inetnum`, `inet6num`, `aut-num`, `as-block`, `organisation`, `route`, `route6`,
//     `domain` or `as-set`. If `aut-num` is asked for and `as-block` is not, a list shows a run of up to 1,024 AS
//     numbers as an `aut-num` each, until the answer passes 1 MiB.
//   - `-k`: Keep the connection open, until an empty line or a lone `-k`
//   - `-G`, `-a`, `-R`, `-s`, `-V`: Accepted and ignored
//
// `-m`, `-M` and `-i` give about 100 objects, and then `% There is more. Next query: ...`. End a query with
// `limit=N` for up to 1,000. Each page is proven by itself. An answer whose proof would pass 16 MiB is refused:
// ask for a smaller range.
//
// Every line of a value has its attribute's name, lines are broken at 1,024 bytes, and characters that are not
// printable become U+FFFD, but for a joiner that spelling needs.
// A holder's own `org`, `source` or class-named field is shown as a `remarks` line. An
// imported object keeps its `source`, as in an export. Other objects have the registry's.
package whois
