# A replaced replica's key voted again after a recovery

**Found by** a model acting as tester (`core-replaced-replica-key-counts-again`).

**How it showed.** The recovered replicas started with a `--peer` list that had never been edited. The old key joined, and its vote saved a change.

**Cause.** A recovery voids the witnesses' list, which held the replacement. [An earlier entry](cluster-replaced-key-in-an-old-peer-list.md) argued that no fix exists, since the intruder may have made the replacement.

**Fix.** That argument forbids giving the new key a place, and not locking the old one out. A witness now shows the voided list when asked. Replicas lock out each key that it replaces, and the leader carries up to 32 KiB of replacements into the new list. One counts only if a key in the present `--peer` list signed it. So the keys of `recover --new-keys`, which also override those of `--replica-config`, are beyond an intruder's reach. No stored or signed format changed.

**Test.** `TestReplacedKeyStaysOutAfterARecovery`, `TestAnIntrudersReplacementLocksOutNoKeyThatIsNewAtTheRecovery`. They replace the half of `TestOnlyThePeerListDecidesWhereNoReplacementCanBeKnown` that expected the old key to get in.

**Cost.** If replicas keep their keys through a recovery, a key that the intruder replaced stays out, and its replica exits. Its place needs a new key. An intruder with the log key can still erase the list, and a recovery that replaces the witnesses loses it.
