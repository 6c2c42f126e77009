# `record create` and `contact add` wiped a colleague's change

**Found by** a model acting as tester of the client.

**How it showed.** A change that was saved between the command's lookups and its draft lost its fields or roles, with status 0 and no `--replace`.

**Cause.** The stamp came from a head that was fetched after the checks. And admission never called an add-contact that takes a role away a conflict.

**Fix.** Drafting takes its head before the first lookup. That was not enough for contacts: a colleague's change with a lower stamp still lost its roles.
So such an add-contact conflicts, unless the contact itself wrote last. Two commands that sign with one key still count as one pipeline.

**Test.** `TestMembersDoTheirDailyWork` (`race`), `TestAddingAContactTakesNoRolesThatItsSignerHadNotSeen`.
