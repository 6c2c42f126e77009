# A sale's review named neither the assignments that it deletes nor the keys that it idles

**Found by** a model tester, in Chromium on 0.17.0: one of the page's smaller faults.

**How it showed.** A withdrawal's review showed only an id.

**Cause.** The review had only a count.

**Fix.** It names the first 20 assignments, and each key whose range overlaps the numbers. A withdrawal that is drafted in the page names its sale. One from a file still has only the id, which is all that it carries.

**Test.** `TestASalesReviewNamesWhatItEndsAndIsSignedOnce`.
