# The workers' tests failed when their fault missed

**Found by** a model that stopped the tests for 3 s at random moments, and delayed one worker's calls.

**How it showed.** Tests said that a worker never failed, that no span was scanned again, or that damage went unseen. Every replay was right.

**Cause.** There were four.

- A fault waits for a call to the first worker. If that worker is slow, others get its work, and the call never comes or its death costs nothing.
- A stopped worker's server returns before it has closed its connections. One that was killed halfway through its last reply could send the rest. That happened twice with no delay aimed at it, and 4 times of 4 with the worker's end held back.
- A worker that is late for the start "is back", which ended a test's wait for a frozen one.
- A worker that greets or answers a ping 3 s late has its disks left unread, as it should.

**Fix.** `withFault` plays a scene anew if its fault did not strike, or if uneven workers explain why it cost nothing, and fails after five. A wrong result fails at once. Stopping a worker closes its connections. The frozen worker must be back after it stopped answering. At most eight scenes run at once, and the one that needs every disk runs alone.

**Left as it is.** That test still fails if the whole process stands still for 3 s during a greeting or a ping.
