# `--member-key` gave a squatter the victim's new key

**Found by** a model tester of release 0.17.0, as `suspect-member-key-goes-to-a-squatter`.

**How it showed.** `rule` named a holder with no handle by 16 digits. Given those, `recover` rekeyed the holder that had them as its handle.

**Cause.** `findHolder` and `IsFor` each read anything but 64 digits as a handle.

**Fix.** Both ask [the one resolver](../one-resolver.md), before the fence. The order shows trustees each holder's short identity beside its handle.

**Test.** `TestNoCommandTakesAShortIdentityForASquatter`.
