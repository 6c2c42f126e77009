# Once the new keys were under a passphrase, the same `recover` command failed

**Found by** a model acting as tester of the operator's tools.

**How it showed.** The registrar's and the operator's new keys were protected, as the manual said, while the record waited. The next run asked for their passphrases, with writes stopped.

**Cause.** It read each secret key, and used only the public half.

**Fix.** It reads the public half.

**Test.** `TestAPersonsNewKeyIsUnderThePassphraseAndIsNotUnlockedAgain`.

**Cost.** None.
