# A sparse tail of 256 GB in one source held an audit for 20 s

**Found by** a model that used release 0.7.0 from outside.

**How it showed.** One `truncate` of a tail file, which takes no disk, had the audit read 32 GiB of zeros: the limit of 16 GiB, each time that it opened its sources.

**Cause.** The scan for frames read every byte, holes too.

**Fix.** After a buffer of zeros, the scan asks the file system where the next data is. Junk that is really on the disk is still read up to the limit, and costs the intruder as much to write.

**Test.** `TestTheHolesOfASparseTailAreNotRead`.
