# An OpenSSH key under AES-GCM was refused with no way on

**Found by** a model acting as tester of 0.14.0 against outside programs.

**How it showed.** Signing and `key protect` said only `unknown cipher`.

**Cause.** `golang.org/x/crypto/ssh` unlocks two ciphers, and its error was passed on.

**Fix.** The error names the `ssh-keygen` command that rewrites the file.

**Test.** `TestAKeyUnderAnotherCipherIsRefusedWithAWayOn` follows that advice for three ciphers. Seen failing.
