# One request's cancellation failed another, so a live node looked down

**Found by** a model, in a recovery shortly before 0.9.0. Releases 0.7.0 and 0.8.0 have the same transport and the same Go, so they have the fault too. That is by reading: it was not seen there.

**How it showed.** A recovery's roll call took two live mirrors for down, with "context canceled", although its own context had not ended.

**Cause.** Over HTTP/1, `net/http` (Go 1.26.8) pools a connection before it hands over a reply that has no body. If that request is cancelled in between, it closes the connection, and whoever has taken it gets the first request's cause.

**The first fix** (930d4165, in 0.9.0) had `retry.Beside` repeat a call that failed with `context.Canceled`. It named the right cause, but its test only injected that error, and it left most of the kind.
The stray error is whatever ended the other request, such as a deadline, and reads of the log and of documents do not go through `Beside`.

**Fix.** `direct.Transport`, under every client of `net/http`, passes on no cancellation while a header arrives. It sets a read deadline instead, and takes that back if the connection is pooled. The repeat is gone.
Repeating in the transport lost: it cannot tell every stray cause from a true failure, nor know that a POST is safe to send again.

**Test.** `TestOneRequestsCancellationFailsNoOther` in `internal/direct` holds the real transport at that instant. Without the fix it fails with the very message.
