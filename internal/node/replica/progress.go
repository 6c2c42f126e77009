package replica

import (
	"context"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/trust"
)

// A progress is how far the replica's log has got. All may read it, with no lock.
type progress struct {
	line atomic.Pointer[line]
	// known is the newest fully cosigned checkpoint here, even before its state is loaded.
	known     atomic.Pointer[cosigned]
	view      atomic.Pointer[server.View]
	published atomic.Pointer[publication]
	// savedIn is the openedIn of the newest round that was saved here.
	savedIn    atomic.Pointer[lead.Moment]
	roundTimes atomic.Pointer[lead.RoundTimes]
}

// A cosigned is a fully cosigned checkpoint and the chain that ends with its epoch.
type cosigned struct {
	note  *checkpoint.Signed
	chain *trust.Chain
}

// A publication marks one change of the view.
type publication struct {
	at time.Time
	// cosigned is a time that an honest witness's clock had reached by then.
	cosigned time.Time
	// gap is the time since the one before.
	gap  time.Duration
	next relay // starts at the next
	// stopped is a leader's refusal of all changes, if one has been heard since.
	stopped atomic.Pointer[decision]
}

// noteRefusalOfAll keeps a leader's answer, if that says that writes have stopped.
func (p *publication) noteRefusalOfAll(refusal *decision) {
	if refusal != nil && !refusal.Again && !refusal.Busy {
		p.stopped.Store(refusal)
	}
}

func (p *progress) knownChain() *trust.Chain { return p.known.Load().chain }

// hasMirrors reports whether saved documents have copies beyond the replicas'.
func (p *progress) hasMirrors() bool { return p.knownChain().Current().Config.Mirrors.Quorum > 0 }

// quiet returns how long this replica has had no checkpoint, or 0 before its first.
func (p *progress) quiet() time.Duration {
	at := p.published.Load().at
	if at.IsZero() {
		return 0
	}
	return time.Since(at)
}

// submitSlack returns how much longer than submitTimeout a change needs, at the pace of the last rounds.
func (p *progress) submitSlack() time.Duration {
	return max(0, p.roundTimes.Load().ToSave(p.published.Load().gap)-submitTimeout)
}

func (p *progress) submitLimit() time.Duration { return submitTimeout + p.submitSlack() }

// reach reports whether the saved log grew to size before either context ended.
func (p *progress) reach(ctx, other context.Context, size uint64) bool {
	for {
		next := p.published.Load().next
		if base := p.line.Load().base(); base.note != nil && base.size() >= size {
			return true
		}
		select {
		case <-next:
			next.pass()
		case <-ctx.Done():
			return false
		case <-other.Done():
			return false
		}
	}
}

// savedLog returns the saved state, whose marks decide which documents are erased.
func (p *progress) savedLog() erasure.Saved {
	if view := p.view.Load(); view != nil { // readers get a state a moment before the line does
		return erasure.Saved{Size: uint64(view.Tree.N), Chain: view.Chain, Marked: view.State.Marked}
	}
	base := p.line.Load().base()
	return erasure.Saved{Size: base.size(), Chain: base.chain, Marked: base.state.Marked}
}

func (p *progress) savedSize() uint64 { return p.line.Load().base().size() }

// presentRules returns the version of the rules in the newest epoch that this replica has entered.
func (p *progress) presentRules() uint32 {
	if l := p.line.Load(); l != nil {
		return l.tip().epoch().Config.Rules
	}
	return p.known.Load().chain.Current().Config.Rules
}

func (p *progress) stale() bool { return time.Since(p.published.Load().at) >= staleAfter }

// isQuiet reports whether checkpoints have stopped coming.
func (p *progress) isQuiet() bool { return time.Since(p.published.Load().at) >= quietAfter }
