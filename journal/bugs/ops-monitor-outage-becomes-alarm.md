# A short loss of the link to the mirrors made the monitor accuse an honest registry

**Found by** a model acting as tester of the operator's tools.

**How it showed.** The link went down for a second during the monitor's replay. It raised `wrong-seal` or `forgery`, and `alarms.json` made every later monitor there raise the first again. A plain audit's report said that the log held forged changes.

**Cause.** The replay went on without the unread chunks. That partial state was compared with the last seal, and the alarm was looked for before the outage.

**Fix.** With a new hole, the last seal is not compared, no change after the hole raises an alarm, and the report's headline names the hole. Nor does the monitor follow from such a state when the witnesses have no quorum.

That alone would let mirrors hide any forgery, by always failing one earlier chunk. So the third partial audit with no whole one between raises `withheld`. A lasting outage does not count, since it stops an audit before its replay. The audits need not lack the same chunk, or mirrors could take turns. The cost: a forgery behind such a chunk raises its alarm two audits later, and a link that fails in three replays running raises `withheld`.

**Test.** `TestAnOutageDuringTheMonitorsReplayRaisesNoAlarm`, `TestAnAuditWithUnreadEntriesAccusesNobody` and `TestMirrorsCannotHideAForgeryBehindEntriesThatTheyNeverSend` in `internal/recovery`.
