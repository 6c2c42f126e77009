# A passphrase's file in UTF-16 locked a key under bytes that nobody could type

**Found by** going through what Windows PowerShell's `>` writes. Release 0.17.0 has it.

**How it showed.** `key new` and `key protect` took such a file from `CADASTRE_PASSPHRASE_FILE` without a word. Only that file then opened the key, and the passphrase that it showed did not.

**Cause.** The first line's bytes were the passphrase, with the byte order mark and the zeros.

**Fix.** Such a file is refused for a new passphrase, and still opens a key that it locked. [The design](../other-systems.md#the-person-at-the-keyboard).

**Test.** `TestAPassphraseInUTF16LocksNoNewKeyAndStillOpensAnOldOne`.
