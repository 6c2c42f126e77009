# An export passed over a slow source, and replaced the published file with an older one

**Found by** a model acting as tester of disks and files.

**How it showed.** With a backup and a mirror as sources, and the mirror paused for 6 s, the export exited 0 and its serial fell.

**Cause.** All sources had 5 s together, and their failures were dropped if any one answered.

**Fix.** A named source gets 2 minutes, and the export fails if it cannot be read. The cost: naming a second source no longer covers for a dead one. With no source
named, nodes that do not answer are named in a warning, and `--dir` is what keeps the serial from falling.

**Test.** `TestAnExportPassesOverNoSourceThatWasNamed` in `internal/exporter`.
