# A file named `tail.json` hid a whole source from the audit, or hung it

**Found by** models acting as testers of the replay and of the recovery (also as recovery-tail-json-hangs-or-hides-source).

**How it showed.** With 13 bytes under that name, a true copy was not read or listed, and its entries were offered to be given up.
As a pipe, the file blocked `recover` for ever, after the fence.

**Cause.** Any directory in which that file parsed was taken for an upkeep's. It was read with `os.ReadFile`.

**Fix.** The tail is one more source, and the directory is still opened if it holds an archive. Only a regular file of up to 256
MiB is read. A larger one, or one of a later version, leaves the directory unread in part.

**Test.** `TestAFileNamedLikeAnUpkeepsTailHidesNoSource`.
