# Replicas and `verify` still proved a set absent before version 7

**Found by** a model acting as tester of the changes to notices, histories and lookups. 0.12.0 shows it too.

**How it showed.** A client of 0.12.0 was told that nothing is registered for an existing set, and `verify` passed the saved answer.

**Cause.** Only the new client refused the query.

**Fix.** `Query.CheckVersion` is the one judgement. Servers refuse the query, and `verify` exits 3.

**Test.** `TestNeitherServerNorVerifyShowsASetAbsentBeforeVersion7`.

**Cost.** None.
