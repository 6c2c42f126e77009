# A URL that drops requests made refusals unknown for good

**Found by** a model acting as tester of the client.

**How it showed.** After a replica moved to TLS on its port, half of all refused changes exited 3.

**Cause.** The record's `http://` URL stayed in the list, and a write was sent there although its knock had just failed.

**Fix.** A replica whose knock fails gets no write while another answers. An `https://` address replaces the same `http://` URL.

**Test.** `TestNoWriteGoesToAURLThatDroppedTheKnock`, `TestAddressOverTLSReplacesThePlainURL`.
