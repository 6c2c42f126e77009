# A second tab overwrote a change that was on its way

**Found by** a model tester, as `members2-page-tab-overwrites-a-change-on-its-way`.

**How it showed.** One tab was left during a slow round. Another signed an edit of the same field, and replaced a value that it never showed.

**Caused by a fix?** No. The fix in 5927c96d was incomplete.

**Cause.** The lock ended with the tab, and the checks read only the last checkpoint.

**Fix.** In its turn the page asks [`Client.Awaited`](../one-overtaking.md#unsettled-changes), and sends nothing over such a change. Taking a key or a role away does not wait.

**Test.** `TestATabSendsNothingOverAChangeThatIsOnItsWay`.
