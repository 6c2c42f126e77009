# `rule` called a key stolen that nobody had named

**Found by** a model acting as tester of the fixes for 0.12.0.

**How it showed.** A planted key had removed the holder's own. `--stolen key:HANDLE@N`, with a `--void` of the planting, ruled both keys stolen. Without the void it failed, after writing the file. No release has this.

**Cause.** Since f4fa8510 each pass read the flags again, on the state under the amended ruling.

**Fix.** They are read once, before the step.

**Test.** `TestAHandleNamesTheKeyThatItsHolderHadBeforeTheStep`.

**Cost.** None.
