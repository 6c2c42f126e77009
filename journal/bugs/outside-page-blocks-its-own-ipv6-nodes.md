# The page's content policy blocked a node at an IPv6 address

**Found by** a model tester, in Chromium on 0.17.0: the find `outside-page-blocks-its-own-ipv6-nodes`.

**How it showed.** The page said only that the fetch had failed.

**Cause.** A policy cannot name such an address, or a host with an underscore, so it was left out.

**Fix.** For such a registry the worker may use any plain HTTP, as it may any HTTPS. The document still reaches only its own files.

**Test.** `TestTheWorkerMayReachAHostThatNoPolicyCanName`.
