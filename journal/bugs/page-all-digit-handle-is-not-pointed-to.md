# The page said that nothing is registered for a holder's all-digit handle

**Found by** a model tester, in Chromium on 0.17.0: row W9 of the page's faults.

**How it showed.** `310248` was read as an AS number alone.

**Cause.** The text had two readings, and one was shown.

**Fix.** The resolver of names gives the others, and the page links to them. The browser test then showed that link's label to be wider than a phone, so it is shortened.

**Test.** `TestAnAllDigitHandleIsPointedTo`.
