# A resume that had failed was carried out later, and undid a confirmed pause

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A replica that was cut off went on trying a `resume` for 20 s, though the command had failed after 4. A `pause` was confirmed elsewhere, the links returned, and the next transfer was saved.

**Cause, fix, tests and cost.** Those of [the late release](history-late-release-undoes-a-hold.md), which is the same bug: a request now carries a ticket that its command took from the leader.
