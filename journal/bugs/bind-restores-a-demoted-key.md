# Binding a list again gave a demoted key every role

**Found by** a model acting as tester of the clients.

**How it showed.** A member moved its powers to a new key and left the first only `edit`. The trustees bound the onboarding list again, nothing stopped them, and the first key sold the block. Release 0.6.0 does so too.

**Cause.** `checkFirstKeys` passed a holder if any contact had the bound key, so that an order could be sent twice.

**Fix.** It passes only a holder that is still as that binding left it. An order that is in the log can be sent again all the same, since `change submit` looks for it there before it objects.

**Test.** `slips` of `TestMembersDoTheirDailyWork`.
