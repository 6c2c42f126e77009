# WHOIS proved that a holder had no `aut-num`, and showed one when asked for it

**Found by** a model acting as tester of the clients.

**How it showed.** For a holder of AS64500 to AS64503, `-T aut-num -i org ALPHA` found no entries, though `-T aut-num AS64500` gave one.

**Cause.** A run of AS numbers became an `aut-num` only in a query for one number. In a list it was an `as-block`, which `-T` dropped.

**Fix.** In version 3 of the wording, a list that asks for `aut-num` and not `as-block` shows each number of a short run. Past 1 MiB of text, a run is shown as one object.

**Test.** `TestAListHasTheAutNumsOfAShortRun`.
