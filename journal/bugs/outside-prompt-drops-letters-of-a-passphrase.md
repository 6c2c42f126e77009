# The prompt dropped letters of a passphrase

**Found by** a model tester of release 0.17.0, as `outside-prompt-drops-letters-of-a-passphrase`.

**How it showed.** At a terminal that sends Latin-1, a key was locked under the ASCII letters alone. A Cyrillic passphrase gave a plain key.

**Cause.** A line editor passed over Tab, and over bytes that are not UTF-8.

**Fix.** The prompt keeps every byte. A first attempt kept the editor and refused such input, but the editor waits for ever at some bytes. A key that was locked under the shorter form still opens.

**Test.** `TestNoKeyIsLockedUnderLessThanWasTyped` and `FuzzReadTyped`.
