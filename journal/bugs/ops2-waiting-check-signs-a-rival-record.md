# A check that began before the fence signed a rival record

**Found by** a model tester of the work that became 0.18.0, as `ops2-waiting-check-signs-a-rival-record`.

**How it showed.** 35 s after another record had opened the epoch, `trustee check --wait` took a yes and signed.

**Cause.** It listened for a rival only if its auditor had seen the epoch closed, which a waiting one never learns.

**Fix.** A record in hand carries its fence, so the condition is gone.

**Test.** `TestACheckThatWaitedSinceBeforeTheFenceSignsNoRival`.
