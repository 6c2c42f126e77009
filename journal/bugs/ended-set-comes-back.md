# A recovery brought back an AS set that its holder had ended

**Found by** testing [version 6 of the rules](../moving-aside.md). Releases 0.9.0 and 0.10.0 have it.

**How it showed.** A forgery hid one edit of a set, and the holder ran `route as-set replace NAME none`. The recovered registry had the set, with that edit's members.

**Cause.** A replacement signs the log's size, and readers pass over every edit before that. An ending signed no size. It only emptied the fields that the replicas showed.

**Fix.** An ending is a replacement with no members, and readers take that for no set. The rules and the format are unchanged.
The programs of 0.9.0 and 0.10.0 were run on the recovered state: they show an empty set, and can add to it.
A verifier writes an answer again, so WHOIS and RDAP answers about such a record have wording 8, for which those programs ask to be upgraded.
The list lies in the set's own field, so ending a name again takes no more room. Each ended name keeps about 60 bytes.

| Option not built | Against it |
|---|---|
| Go by the stamp of the emptied field, or write a value that earlier programs cannot parse | Earlier programs would still show the hidden members. |
| Empty all 256 slots | Another set's hidden edit would find no free slot, and earlier programs would miss it. |
| Let a later command remove old endings | A forgery could pass a live set off as ended, and have its holder remove it. |

**Test.** `TestAnEndedSetStaysEndedThoughAForgeryHidAnEdit` and `TestAnswersLeaveOutAnEndedSet`.
