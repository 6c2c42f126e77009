# A dump's end mark became part of its last value

**Found by** a model reading the importer, and reproduced by the model that fixed it.

**How it showed.** `dump && echo '% end of dump'`, after a dump with no last newline, gave the last object the source `EXAMPLE% end of dump`.

**Cause.** The line is well formed, and its newline hid that the dump had none.

**Fix.** The file is refused, with the cause. The mark is not cut off, since the value before it may be cut too.

**Test.** `TestAnEndMarkIsNeverPartOfTheLastValue`, seen failing.

**Later.** A model acting as tester of this fix showed that `# EOF`, or a mark before a blank line, still passed. Both are refused now, unless a true end mark follows.
