# A bundle that was submitted again did not wait out an overload

**Found by** a model acting as tester of clients and readers in 0.11.0, from reading. A test then showed it on the client.

**How it showed.** `SubmitPatiently` ended a change in doubt as unknown after one timeout of busy replies, where it waits eight for any other. Every change of a bundle that is sent again is in doubt.

**Cause.** It sent again only what was refused as busy, and a change in doubt is never called refused.

**Fix.** A write notes that it was turned away as busy, and is sent again if it then ends unknown. Its last error would not tell, since the timeout may cut a request short. Later changes in doubt go with it, as they may build on it.

**Cost.** A job that meets an overload and then an outage waits one more timeout.

**Test.** `TestAChangeInDoubtWaitsOutAnOverloadLongerThanOneTimeout`.
