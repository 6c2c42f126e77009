# The page signs only against what it showed

**The problem.** The leader refuses to overwrite a write that the signer had not seen, unless the same key made it, so that one key can send changes without waiting. Two tabs are one key. Rows W1 to W4 of the page's faults each lost or restored something that way.

**Options.**

| Option | Outcome |
|---|---|
| Stamp the draft with the checkpoint at which the form was opened | Not built. The leader's exemption for one key is the very case. |
| Have the leader refuse a key's own unseen write | Not built. It would end pipelined writes, or need a new signed field. |
| Compare the review's effects again before sending | Built, and not enough. A form that was opened before the other write gets a review that is up to date. |
| The form hands over what it showed, and the drafter is asked again at review, signature and sending | Chosen, with the comparison above for drafts from a link or a file. |

Tabs hold one Web Lock from the last check to the outcome. One lock for each record was considered, but holders' fields, roles and routes race too, and a person sends few changes.

The lock ends with its tab, or with an unknown outcome, so the page also [asks the memory](one-overtaking.md#unsettled-changes) what is still on its way.

**A wrong guess.** Effects seemed not to depend on signatures. A manager's signature lifts the warning of a lockout, so the comparison refused a sound change. A copy of the draft is now signed and read first, and the unsigned one is checked after it.

**Cost.** Review, signature and sending each draft once more, and sending reads one more review. That is a few lookups each, and was not timed.

**What is left.** Two browsers, or a browser and a command, with one key share no lock. Each checks just before it sends, so they can still cross while one change is on its way. Only the leader could close that gap.
