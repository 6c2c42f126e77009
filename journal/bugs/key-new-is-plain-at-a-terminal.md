# At a terminal, `key new` wrote a plain key in silence if its output was redirected

**Found by** a model acting as tester of 0.14.0 against outside programs.

**How it showed.** `key new me.key > me.pub` asked nothing and said nothing.

**Cause.** It asked only if both standard input and standard output were terminals.

**Fix.** It asks if any standard stream is one. Whenever a command writes a plain key, it says so on standard error. A script with no terminal still gets one, as the manual promised. The controlling terminal is not the test, since a program that captures all three streams would then hang.

**Test.** `TestAPersonIsAskedForAPassphraseWhereverThePublicKeyGoes` and `TestNoKeyIsWrittenPlainInSilence`, seen failing.
