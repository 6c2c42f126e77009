# Unread is not absent

**Problem.** Reads dropped their errors, since hashes judge whatever comes. That is sound for what is proven, but not
for what is concluded from a gap. With three honest mirrors that took 0.8 s a reply and one damaged block on disk,
the offered ruling gave up entries that all three held. A mirror that answered 503 was reported as rewritten from
entry 0, and copies that nobody had read as "true to its end".

**Design.** Each source remembers its failed requests until the same one succeeds. Any error of a node leaves the range
unread, since a 503 or a timeout says nothing of its disk. In a directory only permission and I/O errors do: a
missing file was looked for and is not there. No `give_up` is offered while anything is unread.

| When to wait for slow nodes | Cost |
|---|---|
| Always | Up to 30 s of stopped writes in every recovery, which one hostile mirror can force |
| Only once something is missing, and then audit again (chosen) | Nothing in the usual case. A second replay when a late node does open. |

**Progress.** A resumed audit read nothing before its saved size, so it passed when the old segments had since
vanished. Reading them again would undo the point of saving. It now proves the first and last entries of each
segment, about three tiles in a million entries, which finds lost and shortened files. That is still
the monitor's way. Audits and recoveries read it all after all: see [gaps](gaps.md).

**Signed requests.** A suspect URL could hand on an honest mirror's challenge and read the reply. Putting the node's
name in the signed digest would have split the protocol in two during an upgrade, with the old half still open to
relaying. The challenge is already signed and already has a MAC, so it now carries a hash of the socket at which it
was given, and older clients need not know. Nodes that the trust file lists are signed for in any case: they may be
behind proxies, and may read every document anyway.

**Hard links.** A new node linked its segments to the suspect copy's, so whoever could write to that copy could ruin
them after they had been checked, on every node of that disk at once. They are now copied, in the background as
before. A recovery's own state snapshot is still linked: it was written on a clean machine, and writes wait for it.
