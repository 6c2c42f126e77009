# RDAP could not be published under a path

**Found by** a model that used release 0.7.0 from outside.

**How it showed.** `/registry/ip/...` was a bad query. Behind a proxy that strips the path, every link lacked it.

**Cause.** Links were made of the scheme and the host alone.

**Fix.** `--rdap-path`. The proof's request marks where the path ends, so that a verifier writes the same links. `X-Forwarded-Prefix` was rejected: it is no standard, and any client could have put its own text in the links of a cached answer.

**Test.** `TestLinksKeepThePathThatRDAPIsPublishedUnder`.
