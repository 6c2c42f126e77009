# `--drop-base` left the later bases that honest trustees had derived from the false one

**Found by** a model acting as tester, as `listed-dropped-base-lives-on-in-the-next`.

**How it showed.** Three trustees sat from a false base. An upkeep dropped that, and listed theirs. An audit then found theirs false too, and said to treat their keys as stolen.

**Cause.** A vouch does not say from which base its signer started, and the record left out only the base that was named.

**Fix.** A record also leaves out every base after a named or a false one, unless the recovery's own audit has found it true. An audit blames only the signers of the first false base, and says that later ones may have started from that.

**Test.** `TestARecordIsOfVersion3OnlyForAGainAndWithReaders` in `internal/incident/baselist`, and `TestADecoyAmongLostEntriesHidesNoOtherBase` in `internal/incident/basecheck`. The find's script stopped reaching this fix once a fourth sitting signed the newest base: two of its sitters then exposed the false one. With the false base's own signers as sitters, it fails on 0.18.0 and passes now.

**Cost.** An upkeep audits nothing, so with `--drop-base` it loses true later bases too, and the next sitting takes longer.
