# A group went on past a malformed change

**Found by** a model acting as tester of [groups](late-hold-ends-a-route.md). No release has it.

**How it showed.** A request began its group with bytes that are no change. Those were refused, and the rest were saved.

**Cause.** The server drops such a submission before any leader sees the group.

**Fix.** The whole request gets 400. Refusing the rest one by one could be false, since an earlier request may have saved them.

**Test.** `TestNothingOfAGroupFollowsAMalformedChange`, seen failing.
