# A filter could be of the wrong registry's set, or lack another registry's, with no sign

**Found by** a model acting as tester of 0.14.0 against outside programs.

**How it showed.** `bgpq4 OTHER::AS-ALPHA` gave this registry's set of that name. A member that was another registry's set added nothing, and such a set by itself gave an empty filter. Each exited with status 0.

**Cause.** `!s` accepted any source, and a set that was not here counted as empty.

**Fix.** Both close the connection, and are logged. An error reply would not do: `bgpq4` ignores the reply to the `!s` that it sends for `OTHER::`. An absent set still counts as empty if its name begins with one of this registry's AS numbers, since nobody else can have it. `bgpq4`'s own `EXCEPT` is the consent to do without a set, and `-S` with this registry's name to do without all of them, so no flag was added.

**Test.** `TestAnotherSourcesSetIsNotAnsweredWithOurs` and `TestNoFilterIsShortOfAnotherRegistrysSetUnlessThatIsExcepted`, with the real `bgpq4`. Seen failing.

**Cost.** A customer that adds a foreign set stops its upstream's filter, visibly, unless the upstream gives `-S`.

## Why no fix exists for foreign routes

Any AS number can originate another registry's prefixes, and nothing in this log shows that it does. So a filter is whole only for this registry's routes, and the manual says so.
