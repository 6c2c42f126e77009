# An RDAP object that shares its range

## The problem

A query by range gives the most specific object. When an assignment fills its holding, both had one handle, and the
holding's self link led to the assignment. LACNIC's dump of July 2021 has two such pairs.

## Options

Only the third was built.

1. **New handles and links for every object.** Simple, but every handle that clients have stored would change.
2. **Mark only the objects that collide, everywhere.** A holder's page lists 100 holdings without reading their records,
   so it would need 100 more state proofs to know which collide.
3. **Holdings keep their handle, and a link names the record where it may be needed.** `?record=holding` is on a hidden
   holding's links, and on every link in a holder's list. Only a colliding assignment gets a new handle.

## Saved answers

A verifier writes an answer again and compares, so this change and the reading of fields for their meaning needed
wording version 2. A saved answer is evidence, so version 1's wording stays for the verifier, and answers that 0.3.0 gave are
its test. One kind no longer verifies: a WHOIS "no entries found" for a malformed query, which was a wrong answer.
