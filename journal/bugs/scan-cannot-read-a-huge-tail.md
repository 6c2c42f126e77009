# `audit --scan` passed a damaged copy whose last chunk was huge

**Found by** a model acting as tester of the bounds on memory. Release 0.6.0 has it too.

**How it showed.** With 143 MiB of lawful edits in the last chunk, `--scan` exited 0 on a copy with four bytes overwritten. It called that copy and an intact one tainted and unread, on every run.

**Cause.** A scan goes as far as a source agrees with the head. The bisection that finds that place read only in haste, so it stopped short of the last chunk's end.

**Fix.** For a scan, a bisection that haste may have cut short is made again without it, [once](dripping-mirror-holds-a-scan.md). Two things were missing on that path: the patient tree had no room in its caches, and a patient source did not pass on what its checksums show, without which damage looks like a rewrite.

A plain audit still bisects in haste, so that a hostile copy costs it little. It reports such a source as unread, with `exact: false`.

**Test.** `TestAScanBisectsACopyWhoseLastChunkIsHuge`. With entries of 100 bytes the intact copy passed before the fix too, since a tail is read a mebibyte at a time.
