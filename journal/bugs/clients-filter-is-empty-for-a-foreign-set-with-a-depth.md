# `bgpq4 -S` with `-L` or `EXCEPT` got an empty filter for a foreign set

**Found by** a model acting as tester, as `clients-filter-is-empty-for-a-foreign-set-with-a-depth`.

**How it showed.** It exited 0 with a list that denies everything.

**Cause.** With those options it walks the sets itself, and only the follower's own expansion refused a foreign set that was itself asked for.

**Fix.** A connection remembers the foreign sets that its replies have named as members. Any other is refused.

**Test.** `TestAForeignSetGetsNoEmptyFilterWhenBgpq4WalksTheSetsItself`.

**A wrong guess.** The names were first forgotten at each choice of sources. An existing test with `-L` then failed, so they last as long as the connection.

**Cost.** A connection keeps up to 100,000 names, and is closed past that.
