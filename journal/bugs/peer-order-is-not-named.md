# A replica whose `--peer` list was in another order said to start more replicas

**Found by** a model that tried other systems' reported faults on this one.

**How it showed.** The replica stayed out of Raft, safely. It logged that no peer answered, while all ran, and the others logged nothing.

**Cause.** A replica's number is its place in the list. The refusal of a wrong number went only to the caller's debug log.

**Fix.** Whoever refuses such a call logs an error that names the flags, the caller's key and its place, at most once in 10 s. The caller could not do that alone: if only the others' places differ in its list, its own calls pass.

**Test.** `TestAPeerListInAnotherOrderIsNamed`.
