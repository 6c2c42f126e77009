# Merges, in version 5 of the rules

**Problem.** A command chose between creating, editing and deleting from a state that may be forged, and [a recovery then lost saved fields](bugs/route-wipes-what-a-forgery-hid.md).
The signed change did not say that the holder meant only some fields.

| Option | Against it |
|---|---|
| A new opcode that creates or edits | Such bytes in old logs are `malformed`, so decoding would depend on the epoch. A released `watch` could not read a forged one. |
| Every edit creates, and every creation merges | `record create --replace` means to wipe. An edit of a forged assignment would bring it back. |
| Keep an emptied record live, so that no deletion is needed | Released readers show it as a network, and it must then nest. |
| Merge in any epoch, and admit one only where it equals a creation | An old leader admits it anywhere, so any member could part the replicas during an upgrade. |
| A flag on an edit (9da05d9e, only specified) | `record create` would show as an edit in `history` and `watch`. Claims would depend on the epoch, and sync's guards against late creations would need new cases. |
| **A flag on a creation, and a holding's record that comes and goes with its fields** | It takes an upkeep. |

The flag is a field with no value, which every release already parses, and which segments, tuples and workers carry unchanged. The quick edit is bypassed only by an edit that removes a field of a holding's record.

**Why a plain edit may create a holding's record.** A forged field can keep a record live that a replay empties. The holder's next edit would then fail with no claim to explain it, and be called unauthorized.
It also keeps a route that was added to a forged record, which used to fall as dependent. The leader still refuses an edit of what is not there.

**A wrong guess.** At first a merge edited every live cell (cbb51ba7). A sync that restored a lost part then left two pieces with equal fields and different stamps, and WHOIS and exports showed two objects.
No test saw that; running the commands did. A merge with nothing to keep is now a creation, so on a true state `record create` and `record sync` leave the same fields and pieces as before.

**Why the flag is stored on a holding's record.** A notice works from the recovered state alone. Without that row it could not tell a merge from a replacement, and would tell the holder to sign everything again.

**Pages of AS sets.** All pages have the same fields, so no merge keeps two at one address, and a new page took the highest address that seemed free: exactly that of a hidden page.
It now avoids every address that a set lists, and starts from its own hash. With a /64 that is as good as certain. Without one, and for the slots of edits, [the log decides](bugs/set-edit-takes-a-hidden-slot.md).

## Left as they are

- `reconcile`, `record delete`, `--replace` and `sync --prune` mean the whole record, whatever it has. With `--holding`, `record delete` and `--replace` [no longer do](bugs/suspect-q05-delete-wipes-hidden-routes.md).
- An edit of an assignment that a forgery created still falls as dependent, and its notice has a draft to sign again.
- `route add` on a record that a sale had cut no longer copies its description to the part that was bought back, since that signed values which it had only read.

## The purpose of the two rules

A command that means "write these fields" must not depend on whether the record seems to exist, since a forgery may have deleted, created or dropped it. Two rules allow that.
