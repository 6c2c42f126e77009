# The steps for a move to TLS stopped writes at the second mirror

**Found by** a model acting as tester of the operators' work.

**How it showed.** The first mirror was restarted before its new URL was in its trust file. `status` showed it signing, so the operator went on, and the next document stopped all writes. The proofs of unsigned addresses caused it, so 0.11.0 is free of it.

**Cause.** A mirror proves its key only at a URL of its own trust file, and the steps had the old order. It still cosigned rounds without documents, which hid that.

**Fix.** `status` marks such a mirror as not signing, with the remedy. The steps must put the URL in the trust files first. The script follows the old order whatever `status` says, and so passes only with the new one, which is its control.

**Test.** `TestDocumentThatNoQuorumOfMirrorsMayBeSentStopsNoOtherWrite`.

**Cost.** Each replica asks an unproven mirror five times a second.

Letting a mirror prove any URL that its TLS certificate covers was rejected on paper: a wildcard covers other machines too.
