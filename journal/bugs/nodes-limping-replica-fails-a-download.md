# A replica that sends a document steadily but slowly makes the download fail

**Found by** a model tester before release 0.20.0, as `tnodes-limping-replica-fails-a-download`. [The fix for slow links](limits-large-document-never-crosses-a-slow-link.md) caused it.

**How it showed.** The replica that `document get` asks first sends 4 MB at 50 KB/s, and the other four are well. Each figure is one run.

| The member's link | 0.19.0 | Now |
|---|---|---|
| 100 Mbit/s | 2.7 s | 8.2 s |
| 20 | 4.0 s | 10.3 s |
| 10 | 7.3 s | Exit 1 |
| 7 | 12.8 s | Exit 1; 4.9 s with no slow replica |

**Cause.** A reply of 32 KB/s is left the link for half of the call. The other replicas are then asked a second apart, and share it, so the link must need no more than about a fifth of the call.

**Still open.** Leaving the link to a second replica that is clearly quicker would let two liars take most of the call. The missing fact is the reply's length, which would show at once that it cannot end in time. The old bug took no fault at all, so its fix stays.

**Test.** `TestKnownIssueAReplicaThatSendsSteadilyButSlowlyFailsADownload`.
