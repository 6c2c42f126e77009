# A restarted replica that cannot catch up answers no read

**Found by** a model acting as tester of the fixes to consensus. It is also `restart-on-full-disk-never-serves`.

**How it showed.** The only replica left was restarted on its own intact disk, two rounds behind, and answered 503 even to proven lookups. So did a
follower that was restarted on a full disk. Release 0.4.0 served in both cases.

**Cause.** It is the cost of the fix of [record-known-k16-old-disks-serve-stale](record-known-k16-old-disks-serve-stale.md).

**Fix.** None: the refusal stays, and the docs now name both cases. Two promises conflict. Reads need only one replica, and a node that comes back
with an old disk catches up before it answers. A replica that missed two rounds has the same bytes on its disk, and hears the same from others, as one
that served those rounds and was then rolled back. So no rule can serve in the first case and refuse in the second. Even an intact disk can go back:
the checkpoint is stored after it is published, by up to 10 s on a slow disk, and not at all on a full one.

Refusing only RDAP and WHOIS was weighed, since a client with a memory rejects an old checkpoint by itself. But a script that calls the API, or a
client on another machine, would be given a proof of a state that the replica knows a saved change has replaced. A fault may cost time and never a
right answer, so the wrong answer is the worse bug. What the refusal costs is narrow: with a full disk, the peers that are ahead serve, and a lone
replica catches up from any one mirror. A replica that keeps running serves in both cases.

**Test.** `TestOldDisksAnswerNoReadWhileTheMirrorIsDown` in `internal/replica` holds the choice. Its second case is the lone replica.
A test once asked for the other promise, on an intact disk. By the argument above, both cannot pass. So this was called a limit until 0.18.0. It is [a known issue again](core-last-replica-refuses-reads-in-an-outage.md).
