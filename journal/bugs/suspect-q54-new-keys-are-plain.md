# `recover --new-keys` wrote people's keys in the clear

**Found by** a model acting as tester of suspected bugs.

**How it showed.** With `CADASTRE_PASSPHRASE_FILE` set, the registrar's and the operator's keys had no passphrase.

**Cause.** The command had its own way to make a key.

**Fix.** It shares `keyfile.New` with `key new`. The log key and the replicas' stay plain, since they sign unattended.

**Test.** `TestAPersonsNewKeyIsUnderThePassphraseAndIsNotUnlockedAgain`, seen failing.

**Cost.** At a terminal, the first run asks for a passphrase for each such key. A script that sets the variable must set it to use them too.
