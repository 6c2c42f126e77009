# An import dropped whole classes, and the abuse mailboxes in them

**Found by** a model that used the product as an outside user would, on release 0.7.0.

**How it showed.** It passed with only a count of `role` objects, and RDAP had no abuse contact.

**Cause.** Other classes were counted and never treated as a loss, and nothing followed `abuse-c`.

**Fix.** Each class needs `--accept-loss`. Mailboxes are copied along `abuse-c`, `mnt-irt` and a customer's `org`, and a link that leads to none is a loss too.

**Test.** `TestAClassIsDroppedOnlyIfItIsNamed`, `TestAbuseMailboxesReachTheObjectsThatNameThem`.
