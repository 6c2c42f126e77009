# `--irregular keep` certified a theft that no list had shown

**Found by** a model acting as tester of the fixes to irregular changes.

**How it showed.** The trustees read a list, and an unapproved sale was logged. Then the monitor started again, or an audit tried a ruling under which the sale fell. `recover --irregular keep` kept it.

**Cause.** [The first fix](keep-covers-unread-changes.md) noted only the size of the log in the last findings, whoever wrote them and whatever they listed.

**Fix.** The directory notes the listed indexes. A monitor's findings do not count, nor those of a check before the fence that another refusal kept from asking.
Past a full list, `keep` covers all that were counted.

**Test.** `TestKeepCoversNoChangeThatTheLastListLeftOutOrNobodyRead`.

**Cost.** One more run of `recover` in those cases, and in a directory that an earlier build audited. `irregular.json` gains `shown` and `counted`.
