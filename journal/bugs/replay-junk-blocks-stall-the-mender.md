# Junk blocks cost a recovery over a minute for each chunk

**Found by** a model acting as tester of the replay.

**How it showed.** A disk with six altered words and 32 blocks of junk took 80 s of CPU for one chunk, which the next source held
whole.

**Cause.** The mender decoded each junk block under all 63 mixtures of words, before it looked whether the next copy was whole.
Nothing bounded the decoded bytes.

**Fix.** A copy with other words is first checked for being whole. The mender passes over a copy with a block that decodes to over
8 MiB, or with over 128 MiB in all, and spends at most 256 MiB on trying words. The same recovery takes 0.6 s of CPU. True chunks
past those limits are left to the slower search.

**Test.** `TestJunkBlocksAreNotDecodedUnderEveryMixtureOfWords`, which counts decoded bytes at three sizes.
