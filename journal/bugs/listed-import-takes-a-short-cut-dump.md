# An import asked nothing about a dump that was cut to 100 objects

**Found by** a model acting as tester, as `listed-import-takes-a-short-cut-dump`.

**How it showed.** A dump of 251 objects that broke off after 50 was imported. Cut after 150, it was refused.

**Cause.** A short dump was taken for one that a person had written.

**Fix.** Every dump with no end mark needs `--accept-loss unmarked-end`. No smaller limit would do, since a download can break off anywhere.

**Test.** `TestADumpOfAnyLengthNeedsItsEndMark`.

**Cost.** A dump written by hand needs the last line `# EOF`.
