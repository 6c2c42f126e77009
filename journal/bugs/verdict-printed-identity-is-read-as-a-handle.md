# A printed identity was read as a squatter's handle

**Found by** a model tester of release 0.17.0, as `verdict-printed-identity-is-read-as-a-handle`.

**How it showed.** `transfer --to` with the 16 digits that `history` prints sold the block to whoever had enrolled under those digits.

**Cause.** Clients took all but 64 digits for a handle.

**Fix.** A client cannot prove which identities begin so. It therefore refuses 16 hexadecimal digits, in every command but `lookup holder:`. The first refusal listed the squatter's whole identity, which was the only thing in it to copy, and the script rightly still failed. A description no longer prints such a handle bare. See [one resolver](../one-resolver.md).

**Test.** `TestNoCommandTakesAShortIdentityForASquatter` and `TestAClientTakesNoShortIdentityForAHandle`.

**Cost.** An honest holder whose handle is exactly 16 hexadecimal digits must be named by its identity.
