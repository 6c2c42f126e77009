# An audit on workers called honest seals false once a member had replaced an edited AS set

**Found by** a model acting as tester of audits.

**How it showed.** After `route as-set replace`, `add` and `replace`, workers came to another state root than the replicas had sealed. `recover` with workers opened the next epoch on that state.

**Cause, fix, test and cost** are those of [the same bug as another tester found it](engine-workers-certify-a-wrong-state.md): shards had placeholders for values that the rules read, and now have the values.
