# An audit called a distant, empty mirror unusable

**Found by** a model acting as tester of the changes for load balancers. It was never released.

**How it showed.** With a mirror that had no checkpoint, 340 ms away, an audit said `unusable`. An export took 8.5 s in place of 2.2 s, and warned of a node that it had not read.

**Cause.** [The repeats](sdk-watch-is-blind-behind-a-balancer.md) of "there is no checkpoint yet" could last 5 s, and a source has 3 s to open.

**Fix.** While a copy is opened, a request gets three tries, and more only within its first second.

**Test.** `TestADistantNodeThatLacksItsLogOpensInTheTimeThatAnAuditGives`.

**Cost.** That export takes 3.9 s. A distant reader tries fewer of a balancer's servers.
