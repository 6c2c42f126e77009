# Going back emptied a form

**Found by** a model tester, in Chromium on 0.17.0: row W5 of the page's faults.

**How it showed.** A dispute's marks and note were lost on the way to opening a key, and so was any form behind a review.

**Cause.** The router drew each screen afresh.

**Fix.** A screen with a drafting form that was typed in is kept for its place in the tab's history, until a change is saved. No screen with a passphrase is kept.

**Test.** `TestAFormIsKeptWhileItsKeyIsOpenedAndItsDraftIsReviewed`.
