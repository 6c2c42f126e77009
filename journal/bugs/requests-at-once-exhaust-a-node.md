# Many requests at once ran a mirror or a replica out of memory

**Found by** a model that tried each route past its limits, on nodes with `ulimit -v` of 3 GiB.

**How it showed.** Anyone could end a mirror with 40 posts to `/erasures`, each of 8 MB in lines of one letter. On the private port, 300 bodies of 4 MiB ended a replica: at `/operator/hold`, which takes
an operator's or a replica's key, and at `/replica/parcel/v1`, which takes a replica's. A replica that waited for its seed never answered an endless request from the new log key.

**Cause.** Each body had a limit, and their sum had none. The mirror did bound the bytes, but not what they take once parsed, which was about 100 MB for each of those posts.

**Fix.** Erasures are parsed one at a time. Operators' calls and arriving parcels are charged to a fixed room, as a witness's uploads are, and large operators' calls take turns. A waiting replica reads no more than a piece can have.

**Wrong guess.** That small statements of erasures needed no turn. 600 of 130 KB at once took 1.4 GB.

**Left.** What a parcel takes once parsed is not bounded, so a replica's key can still exhaust another replica.

**Tests.** `TestStatementsOfErasuresAreParsedOneAtATime`, `TestLargeOperatorsRequestsShareBoundedRoomAndKeepNoPauseOut`, `TestAParcelForWhichThereIsNoRoomIsDropped` and `TestAWaitingReplicaDoesNotReadAnOversizedRequestToItsEnd`.
