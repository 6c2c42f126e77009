# One wording for RDAP and WHOIS

A verifier writes an answer again and compares. So each of twelve wordings had kept its writer, with 66 comparisons of versions. But since anyone can claim an older
wording, `verify` already vouched for an old answer only if the newest said the same. The old writers only told "altered" from "outdated".

They are gone: 663 lines out, and 355 in. An old answer's proof is cut into parts, and each query of the newest wording takes a part that verifies. The search may read the proof 8 times over, so a hostile file costs little. [The first bound](attack-imports-0.15.md) did not hold.
The rule that refused a wording in a later epoch went too, since no old text is believed.

| Of the 29 saved answers of earlier releases | 0.14.0 | Now |
|---|---|---|
| Proven | 7 | 6 |

Two answers of wording 1 that show a later time than their cosignatures prove are now unproven. One 404 of wording 1 is now proven, since the newest gives the same.
The price is that an altered answer which claims an old wording gives status 3, and not 1. It never gives 0: `TestNoOldWordingGetsAnAlteredAnswerProven`.

## The NRO profile

Read against the whole text of January 2021, as kept in `rdap-org/validator.rdap.org`. `checkProfile` holds every response of every test to the sections on content,
and `TestEachQueryGetsTheResponseThatTheProfileDemands` has a query for each case of section 6.

| Section | Result |
|---|---|
| 3.1, final dots | **Was broken**, for zones and name servers |
| 4.1, conformance; 4.2, self links; 4.3, notices | Met |
| 4.4, events (SHOULD) | Only where fields give dates, and never for a domain |
| 4.5, status | Met, but nothing is `reserved`: the registry does not know IANA's special-purpose lists |
| 5.1.1, cards; 5.1.2, an entity's lists | Met |
| 5.2, domains | **Was broken**: no `network` |
| 5.3, abuse and registrant (SHOULD) | Met, but not within an entity's lists, or for a range in no one object |
| 5.4 and 5.5, members of networks and autnums | Met |
| 6.1.1, networks | **Was broken** for a range that left in several transfers, which was `administrative`. The manual also called a 404 for numbers that it never had a departure, and that is allowed. |
| 6.1.2, autnums, in the hierarchical model | Met |
| 6.2, domains | **Was broken**: no closest encloser. It is now the nearest delegated zone. RFC 4592 would also count a name that only has zones below it, which has no object to show. |
| 6.1 and 6.2, redirects | Need the other registry's URL, and are 404 until it is set |
| 6.3, name servers; 6.4, help | Met |
| 6.5, delegated services | None exist |
| 7, errors; 8, truncation | Met |

## The source

An imported object keeps its `source`. For the others, an export uses the name in the delegated rows, and WHOIS the name in the trust file. WHOIS must prove what it says.

| Option | Outcome |
|---|---|
| WHOIS proves some imported row's name | Not built: one more proof in most answers, and the replica would choose the row. |
| The export takes the trust file's name | Not built: a dump would mix sources, and every existing export would change. |
| The import writes the name into the pool's fields | The rules let an import only create holders. |
| The registrar sets the pool's field `source`, and both use it | Chosen. Those fields are in every answer's head already. |

Until it is set, objects that were not imported with a source still have two names. A follower's `!s` queries go by the trust file's name in any case.
