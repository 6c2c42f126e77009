# A holder kept a route past a deletion order that was second in its bundle

**Found by** a model acting as tester of the fixes to members' commands.

**How it showed.** Another holder had saved the first deletion. The trustees then signed the bundle, and a route that was added meanwhile stayed.

**Cause.** The [refusal of a deletion by name](signing-deletion-order-is-outrun.md) looked only at the first, and passed it as sent. No release had this bug.

**Fix.** Every change is checked.

**Test.** `TestTrusteesSignNoSuchWipeBehindOneThatWasSent`.

**Cost.** None.
