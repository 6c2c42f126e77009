# `verify` accepted receipts that the specs forbid

**Found by** a model that read the verifier against signed-note, tlog-checkpoint and tlog-proof.

**How it showed.** A receipt with a repeated signature line, with a false second line from a witness, or with base64 that is not canonical was "Proven". Nothing false was proven, but a strict verifier disagreed with ours.

**Cause.** Only the first line from each key was read, and the `extra` line was decoded leniently.

**Fix.** `trust.Epoch.Verify` refuses two lines from one key, and `extra` is decoded strictly. Refusing in `checkpoint.Parse` was rejected: an audit reads notes as evidence, and must count one whatever was appended to it.

**Test.** `TestAReceiptThatTheSpecsForbidIsRejected`.
