# A passphrase's file in UTF-16 locked a key under bytes that nobody could type

**Found by** going through what Windows PowerShell's `>` writes. Release 0.17.0 has it. A model tester found it too, as `outside-key-is-locked-under-utf-16-bytes`.

**How it showed.** `key new` and `key protect` took such a file from `CADASTRE_PASSPHRASE_FILE` without a word. Only that file then opened the key, and the passphrase that it showed did not.

**Cause.** The first line's bytes were the passphrase, with the byte order mark and the zeros.

**Fix.** Such a file was first refused, which [stranded its key](clients2-upgrade-step-strands-a-utf16-locked-key.md). It is now decoded.

**Test.** `TestAPassphrasesWordsOpenItsKeyHoweverTheirFileIsSaved`.
