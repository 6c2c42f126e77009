# Verify could not read the evidence of a fence that the page had saved

**Found by** a model tester, in Chromium on 0.17.0: row W21 of the page's faults.

**How it showed.** It showed the JSON parser's error.

**Cause.** Any unknown file was taken for a certificate.

**Fix.** A fence is checked against its epoch's trustees. A file that is no JSON is refused in plain words.

**Test.** `TestNothingIsSavedBehindAFence`.
