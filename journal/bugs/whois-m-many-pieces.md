# WHOIS `-m` fails on one record with 360 edited parts, even with `limit=1`

**Found by** a model acting as tester of the clients.

**How it showed.** `-m` is refused as over 16 MiB, while `-M` answers in 200 KB. With 300 edits the tester measured 22 MB for `-m`, and 500 MB to verify it, against 240 MB in 0.6.0. A single address's answer took 2.5 to 5 times as long as in 0.6.0. For a range around the record 0.6.0 fails too, and for one across its edge it wrongly found no entries.

**Cause.** As the tester read it: `outermost` calls `isInner` for each piece, each with a proof of the whole record, and a page cannot end within a name. Also, `appendPieces` decodes every piece for each lookup.

**Fix.** Open, and none was tried: it was found just before the release. An idea is to decide for all of a record's pieces from one proof. That changes what an answer's proofs are, so a released wording must keep its own. Nothing in a `state.Answer` may point into a proof's memory.

**Test.** The script of this name in `internal/e2e/known` is expected to fail. With `CONTROL=1` it makes 20 edits.
