# The advice for a passphrase in UTF-16 locked its owner out

**Found by** a model tester of the work that became 0.18.0, as `clients2-upgrade-step-strands-a-utf16-locked-key`.

**How it showed.** A key that 0.17.0 had locked under such a file no longer opened once the file was saved as UTF-8, as the refusal advised.

**Cause.** [The first fix](passphrase-in-utf16-locks-a-key.md) refused the file, and tried only its bytes.

**Fix.** The file is decoded, so its words are the passphrase. If they fail, the bytes that earlier releases made of them are tried. A wrong passphrase takes three times as long.

**Test.** `TestAPassphrasesWordsOpenItsKeyHoweverTheirFileIsSaved`.
