# While verdicts were late, a key that stemmed from a stolen one counted as the holder's own

**Found by** a model acting as tester of the last fixes.

**How it showed.** A thief added a key before the watch started, and that key added another. A ruling on the stolen key undid both. While no replica gave verdicts, a record that the second key signed was not flagged. Transfers were.

**Cause.** [An earlier fix](key-added-since-the-start-is-a-stranger.md) trusts keys added since the start unless the ruling names one of those additions or its signer. Here it named only the signer of an earlier one.

**Fix.** They are not trusted either if the ruling calls one of the holder's listed keys stolen from before the start. Keys that the registry listed at the start still count until the verdicts come, with a warning, as the guide says.

**Test.** `TestAKeyThatStemsFromAStolenOneDoesNotCountWhileVerdictsAreLate`, seen failing, and the tester's script.
