# The monitor stayed silent while every mirror said that it had lost entries

**Found by** a model acting as tester, as `listed-monitor-is-silent-when-every-mirror-loses-entries`.

**How it showed.** One old block was zeroed at three mirrors. Each reported an incomplete segment, and an audit in a new directory was refused. The monitor said nothing, though its own copy was the last.

**Cause.** It reads its own copy first, and asked the sources about that only once a day. Even then it only warned.

**Fix.** It reads the mirrors' gauge every 10 s, and asks at once if a quorum reports a loss. It then reads those chunks without its own copy, and raises `withheld` if entries are lacking though every source was read. One liar can neither cause the question nor prevent it. A report that lasts is acted on after a minute, then two, and so on up to a day, since it may be of documents.

**Test.** `TestTheMonitorRaisesAnAlarmWhenEveryMirrorLosesOldEntries`.

**Cost.** One small request to each mirror every 10 s. Where a proxy hides `/metrics`, the daily question and its warning remain.
