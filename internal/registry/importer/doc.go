// Package importer turns the files that registries publish into the manifest
// with which a registry is founded.
//
// A delegated-extended file says who holds what: each row becomes a holding
// and that holding's own record. An RPSL dump describes the numbers: an object
// with a holding's exact range joins its own record, and one inside a holding
// becomes an assignment. Where no row speaks, the outermost object that names
// an organisation is the holding.
//
// All files are read and checked against each other before anything is
// produced, so an import is whole or refused.
//
// # Files
//
// Files are told apart by their content, and may be gzipped. A byte-order mark, UTF-16 with one, CRLF and trailing
// blanks change nothing. A line may have up to 1 MiB.
//
// # Delegated-extended files
//
// Each row becomes a holding and its own record. `allocated` and `assigned` rows belong to the holder whose handle
// is the row's id. `available` and `reserved` rows belong to the pool.
//
// A wide `available` row with no country, date or id gets no record, since each sparse allocation would cut that.
// Wide is over 1,024 AS numbers, a /14 or a /38. An export writes such a row from the pool's holding, spelt as the
// other free rows are. If a file mixes registries or spellings, all rows keep their records. Holdings are never
// joined, so where a later dump joins or splits such rows, an export has the same free numbers in other rows.
//
// An id has at most 63 bytes, no blank and none of `| # , ; "`, and is not `POOL`. A country is two letters, and a
// date is a day as `YYYYMMDD` or `00000000`. Either may be empty. A file without ids does not say who holds what,
// and is refused.
//
//   - `delegated-registry`, `delegated-country`, `delegated-date`, `delegated-status`: the row's columns
//   - `delegated-tail`: the columns after the status, if they are anything but the id. `reconcile` may add further
//     lines.
//   - `country`, `status`, `org`: the row, if it is held and no object has its range
//
// # RPSL dumps
//
//   - `inetnum`, `inet6num` or `aut-num` with a holding's exact range: more fields of that holding's own record
//   - an `aut-num` that only repeats the `org`, `status` and `country` of a held row of several AS numbers:
//     nothing: it counts as a duplicate. It may also have a `source`, if that is in capitals and names the
//     registry of most rows, or of its row's header.
//   - an object that spans exactly several alike rows of one holder, which have no objects: the one record of
//     those holdings
//   - any other object within a single holder's numbers: an assignment. A whole row within it that has no object
//     gets a copy of its fields, which is edited apart from it.
//   - an object that touches no row, has `org:`, and lies in no other such object: a holding of that organisation
//   - `organisation`: a holder's fields. If its objects match the rows of exactly one id, and no other's do, it
//     describes that holder, which is then found by that key as well as by its handle. Otherwise it is a holder of
//     its own.
//   - `role`, `person`, `irt`: only its `abuse-mailbox`, which is copied to whatever names it in `abuse-c` or
//     `mnt-irt`, even if those are omitted. An object whose `org` is not its holder gets that organisation's
//     mailbox.
//   - `route`, `route6`, `domain`, `as-set`: routing fields
//   - `mntner` and other classes: counted by class, and not imported
//
// A registry's own stock is not a holding: the whole address space, or an object that contains another
// organisation's allocation and is a /8 or /23 or larger, or `ALLOCATED UNSPECIFIED`.
//
// Keys may be short prefixes (`24.152.0/22`), ranges, or AS numbers without `AS`. A repeated attribute becomes the
// lines of one field, continuation lines are joined with a space, and empty attributes are dropped. In a key, and
// in attributes such as `org:`, `status:` and `country:`, `#` starts a comment that ends with its line. Comments
// stay in the stored field. In free text `#` is an ordinary character.
//
// # Findings
//
// These need no decision, or cannot be settled by one:
//
// Each item is: kind | what | outcome.
//
//   - conflict | Two holders for one number, or a number listed twice | Nothing is imported
//   - conflict | A malformed row, key or line; a second key in an object of any class; one id in two registries;
//     two different objects for one organisation | Nothing is imported
//   - orphan | An object in the pool's numbers | Kept as an assignment in the pool, or as the row's own record if
//     it has that range
//   - duplicate | A second object with a holding's range | Becomes an assignment. Between files, an object whose
//     status says that the registry gave it out comes first.
//   - duplicate | Several objects for one assignment's range | The last is the record. The others are kept in its
//     `duplicate-objects` field, and exported again.
//   - note | More rows than the header says; assignments that partly overlap; an organisation whose objects match
//     the rows of several ids | Imported
//
// The summary accounts for every object that was read. In JSON, a finding that loses data names its `loss`.
//
// # Incomplete files
//
//   - Damaged gzip data, or fewer rows than the header says: Refused
//   - A last object that lacks the `source:` that all others have: Refused
//   - A dump from `cadastre export` without its last line, `% end of dump`: Refused
//   - A comment such as `%ERROR:201: ...`: Needs `--accept-loss incomplete-dump`
//   - Held rows with no object, when the dumps have objects for 10 or more others: Needs `--accept-loss
//     incomplete-dump`. With fewer, it is a note.
//   - A dump whose last line is not `# EOF`, `EOF` or `% end of dump`: Needs `--accept-loss
//     unmarked-end`. RPSL has no count, so a dump that was cut between two objects is well formed: compare its
//     checksum with the producer's.
//
// # Routes, domains and AS sets
//
// An import takes `route`, `route6`, `domain` and `as-set` objects, which count at once, on the trustees' word. It
// keeps only their `origin`, `max-length`, `nserver`, `ds-rdata` and `members`, and stops until you accept the
// loss of the rest. An `aut-num` that joins a set by `mbrs-by-ref` becomes a member. An RPSL export writes these
// objects again. RPSL has no attribute for providers, so those are comments such as `% as-providers of AS64496:
// AS1 AS2`, which only an import reads.
//
// The import stops at an object that is malformed, is not within one holder's numbers, or is a `domain` other than
// the reverse zone of a /24 or more. Correct the dump, or leave such objects out with `--accept-loss routing`.
//
// A set's name begins with an AS number, whose holder alone can write it. So an imported `AS-EXAMPLE` becomes
// `AS64496:AS-EXAMPLE`, with the number twice if that name is taken. `bgpq4` and WHOIS still find it by the old
// name. The number is the first of these:
//
//  1. The set's attribute `owner-as`. Add that to the dump to choose the owner yourself.
//  2. The lowest AS number of the set's `org`.
//  3. The lowest AS number that the set's `mnt-by` maintains, if one holder has all of those.
package importer
