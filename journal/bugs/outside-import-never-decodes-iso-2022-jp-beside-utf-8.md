# `--charset utf-8,iso-2022-jp` decoded no line

**Found by** a model acting as tester, as `outside-import-never-decodes-iso-2022-jp-beside-utf-8`.

**How it showed.** The Japanese lines were refused for a control character, with the advice to give the flag that had been given.

**Cause.** That set has seven bits, so each of its lines is valid UTF-8.

**Fix.** A line of seven bits that has an escape is decoded.

**Test.** `TestASetOfSevenBitsIsDecodedBesideUTF8`. The tester's script no longer sets up, since its dump has no [end mark](listed-import-takes-a-short-cut-dump.md). With that line added it passes.

**Not changed.** With `utf-8,gbk`, a line that is valid in both is read as UTF-8, as the flag says. Any line with an `é` is valid in both, so a question about each would only teach operators to accept the loss.
