package replica

import (
	"context"
	"errors"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/replica/health"
)

// The leader is asked whether it takes changes every askLeaderEvery, and every retryPause while it takes none.
const askLeaderEvery = time.Second

// health gathers what the replica has observed, and has it judged. It takes no lock that a round holds.
func (r *Replica) health() health.Verdict {
	now, pulse, raft := time.Now(), r.published.Load(), r.raftStatus()
	facts := health.Facts{
		Quiet: pulse.Quiet(now), Unrenewed: pulse.Unrenewed(now),
		Serving: r.readiness.serving.Load() && !r.lag.withholdsReads(), Unsure: r.readiness.unsure.Load(),
	}
	if raft.Leader == 0 {
		if facts.Leaderless = health.Never; raft.EverLed {
			facts.Leaderless = now.Sub(raft.Since)
		}
	}
	if l := r.line.Load(); l != nil {
		facts.Unwritable, facts.Fenced = l.tip().epoch().Record.CheckWritable(), r.fence.of(l.base().epoch()) != nil
	}
	if refusal := r.leadersRefusal.Load(); refusal != nil {
		facts.Refusal = *refusal
	}
	return health.Judge(facts)
}

// keepAskingLeader finds out when the leader refuses every change. It may go on renewing its checkpoint meanwhile, so nothing else shows that.
func (r *Replica) keepAskingLeader(ctx context.Context) {
	for pause := askLeaderEvery; sleep.For(ctx, pause); {
		var refusal *decision
		if leader := r.raftStatus().Leader; leader == r.group.Self() {
			refusal = r.intake.refusalOfAll()
		} else if leader != 0 {
			asking, cancel := context.WithTimeout(ctx, r.group.Patience(newestTimeout))
			refusal, _ = r.refusalAt(asking, leader) // a silent leader brings no checkpoints either
			cancel()
		}
		if refusal.stopsWrites() {
			r.leadersRefusal.Store(new(errors.New(refusal.Reason)))
			pause = retryPause
		} else {
			r.leadersRefusal.Store(nil)
			pause = askLeaderEvery
		}
	}
}
