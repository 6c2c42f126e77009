# A proxy that refused a large body with anything but 413 stopped all writes

**Found by** a model acting as tester of stress and overload.

**How it showed.** Behind proxies that answered 403 or 400 to a body over 1 MiB, or reset it, one document of 2 MB stopped every write for good.

**Cause.** The pusher fell back to parts only on 413, and a committed round cannot be dropped.

**Fix.** It tries parts after any failure that has no other meaning in the protocol, except a failed dial. It stops halving once a part has passed.

**Test.** `TestALargeDocumentPassesAProxyHoweverItRefuses`.

**Cost.** A mirror that fails for another reason gets up to seven more calls, of 2 MiB together, for each large upload. A proxy that swallows a body in silence is not detected.
