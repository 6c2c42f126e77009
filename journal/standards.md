# Reading the code against its standards

## RDAP

The first RDAP code was written without the texts, and declared the NRO profile all the same. The profile and
RFC 7480, 9082 and 9083 were then found in `rdap-org/validator.rdap.org`. Read against them, it was wrong here:

| Clause | Was | Now |
|---|---|---|
| Profile 4.3 | No `inaccuracy-report` notice | In every response |
| Profile 4.1, 4.3 | 405, 429 and 503 had no notices, and only `rdap_level_0` | As any other |
| Profile 4.5 | The pool's numbers were `inactive` | `administrative` |
| Profile 5.1.1 | `email` had the forbidden type `abuse` | `pref` |
| Profile 4.2 | A record's abuse contact had no self link | It is an entity that can be fetched |
| Profile 5.1.2 | Empty `networks` and `autnums`; no network at all beside 100 autnums | Left out; the first network is on the first page |
| Profile 8 | A page did not say that it was truncated | A typed notice |
| Profile 6.1.1 | 404 for a range over several holdings | An `administrative` object |
| RFC 9082, 3.1.1 | 400 for an IPv6 zone | Ignored |

RFC 8977 was found only as an abstract, and the text of `cidr0` not at all. So `paging` is no longer declared, and a plain
`next` link does its work. The form of `cidr0_cidrs` is unchanged, and was not checked against its text.

Where should the terms' URL, the reports' URL and `port43` come from?

| Option | Outcome |
|---|---|
| A replica's flags, carried in the proof's request | Not built. Anyone could change link and proof together, and `verify` would vouch for the link. |
| The epoch record | Not built. A new URL would need the trustees. |
| The pool's fields, proven in the head | Chosen. One more state proof in each answer, made once a checkpoint. The rates in reading.md were measured before it. |

That repository's validator, as of February 2025, was run unchanged on the 20 pinned responses. It crashed in its own
code on ten: every error, and the one with a `country`. On the other ten it had two kinds of complaint, both its own
faults: it wants a self link in a notice, and its test for the two notices compares a boolean with 1, so cannot pass.
`profile_test.go` holds each response to the profile in its place.

One weakness stays. A "bad query" answer quotes the standard library's message, so a Go release could change its
wording. `TestWordingOfBadAddressesOutlivesAGoRelease` pins the 17 messages of `net/netip` that a query can get, so such a release fails the tests.

## C2SP

One mismatch: a witness told monitors 404 for a closed epoch, which means "never cosigned". It now serves that
epoch's last checkpoint. The deliberate departures are in docs/trust.md, witness.md and mirror.md.

The subtree example in tlog-witness was tried as a test vector, and failed. Its hashes gave its root in none of the
arrangements tried, so it seems only to show the format. Our proofs are compared with the draft's recursive
definition instead, for every subtree of up to 35 entries.

## Raft

No mismatch was found beyond the deliberate ones in docs/consensus.md. The README warns against marshalling a message
while entries are stored, as the streams here do. That is safe in v3.7.0 as long as nobody changes an entry in place,
and this code does not.
