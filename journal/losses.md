# One function for what a change destroys

Drafting, `change show`, `change sign` and `change submit` each had their own checks. Each read the registry as it was before a bundle's first change, and each lacked some that another had.

`Client.Losses` now works out, for each change of a bundle, the assignments and routing that it ends, the fields and roles that it overwrites, a key that it binds again, and a lockout. `precheck.Objection` says which of those stop a command.

It does not restate what the earlier changes do. It copies the proven records and contacts into an empty state, and has the rules apply them there, as if each were authorized. `TestABundleNeedsTheFlagsThatItsChangesNeedOneByOne` compares that with sending them one by one.

## The gap before the leader

| Design | Verdict |
|---|---|
| Sign "keep" when there are no assignments | Not enough: it does nothing for routes, or for a sale that drops some. It is done too, [for those that a forgery hid](bugs/member-sale-drops-hidden-assignments.md). |
| The leader always refuses a transfer over a newer record | `change submit --drop-assignments` would stop working, and every party would have to sign again. |
| The submission says `as_seen`, unsigned | Taken. The client and the leader call the same `rules.DropsUnseen`. It guards against accidents only: a hostile replica can strip it. |

Between replicas the flag travels in the URL, since a leader of 0.11.0 refuses a parcel with more in its body. Such a leader ignores it.
