# One caller behind a proxy took all of a node's places for pasts

**Found by** a reading of the manual's limits, which listed it as one.

**How it showed.** A stranger behind a node's proxy opened 1,024 searches at a mirror, and read none. Every member behind that proxy then got 429, and so waited or read the whole log. A replica has 2,048 places, and shared them in the same way.

**Cause.** The sweep divides its places and its work among addresses, and took the socket's. Behind a proxy that is one for all.

**Fix.** From a proxy on loopback, or one that `--tls-proxy` names, the sweep takes the last hop of `X-Forwarded-For`. A mirror also allows each such caller an eighth of the proxy's long calls, since those are counted before the sweep can take a place back.

Taking turns among all riders needs no address, but a stranger who boards again at once would have most turns.

A proxy that passes the header on as it came lets a stranger claim many addresses. It then gets all but one place, where it had all. The proxy's connections are still counted as one address's, like every other call's.

**Tests.** `TestOneCallerBehindAProxyLeavesPlacesForTheOthers` and `TestOnlyAProxyIsBelievedAboutItsCaller`.
