# One resolver for typed names

**The problem.** Five finds had one cause. An index, the start of a change's ID, a holder's short identity, a handle and an AS number can be the same text, and
`Ask`, `Case.Named`, `findHolder`, `IsFor`, `givesKeys`, `holds.Scope` and `Client.Holder` each chose among them in an order of its own. One ID in 43 begins with eight decimal digits, and a handle is anybody's to choose.

| Option | Why not, or why |
|---|---|
| A better order | Whatever comes first, an intruder can make that reading exist. |
| The leader refuses handles of 16 digits | It does not bind whoever has the log key, nor holders that exist. To make it bind would take new rules. |
| Print identities in a form that no handle can have | Every saved notice, report and answer has the old form. |
| Let clients search identities by their start | It needs a new query and proof. |
| **List all readings; act on exactly one** | Chosen. It needs no format. |

`names.Directory` has four questions that a caller may be able to answer. An audit answers all. A client cannot search identities, so 16 digits are to it a reading that it can neither prove nor rule out, and it refuses them.
Each thing has a spelling with one reading: `entry:N`, `change:DIGITS`, `holder:` with 64 digits, and `AS` before a number.

**What is left to judgement.** `explain` knows the IDs only of changes among the findings, so a number that also begins the ID of a standing change is an index. To know all IDs would take a pass over the log.
A bare number is always an AS number too. `explain` names that reading only if a member holds it, and does not answer it.

**A wrong guess.** The first refusal sent people to `history --json` for the whole identity. Its test showed that a history has only the short one.
