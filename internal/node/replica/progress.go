package replica

import (
	"context"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/replica/health"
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
	// heardOf has the records that the trust file, the cosigners or the peers have shown. They may hold a recovery, which the line never follows.
	heardOf cosigners.Newest
}

// A cosigned is a fully cosigned checkpoint and the chain that ends with its epoch.
type cosigned struct {
	note  *checkpoint.Signed
	chain *trust.Chain
}

// A publication marks one sign of life from the cosigners, which comes with each new checkpoint.
type publication struct {
	health.Pulse
	next relay // starts at the next
	// stopped is a leader's refusal of all changes, if one has been heard since.
	stopped atomic.Pointer[decision]
}

// noteRefusalOfAll keeps a leader's answer, if that says that writes have stopped.
func (p *publication) noteRefusalOfAll(refusal *decision) {
	if refusal.stopsWrites() {
		p.stopped.Store(refusal)
	}
}

// stopsWrites reports whether a leader's refusal of all changes, which may be nil, is more than a moment's.
func (d *decision) stopsWrites() bool { return d != nil && !d.Again && !d.Busy }

func (p *progress) knownChain() *trust.Chain { return p.known.Load().chain }

// newestChain returns the longest chain that the replica knows, which decides whose keys count.
func (p *progress) newestChain() *trust.Chain {
	own := p.knownChain()
	if l := p.line.Load(); l != nil && l.tip().epoch().Number >= own.Current().Number {
		own = l.tip().chain
	}
	return p.heardOf.Or(own)
}

// knowsOfRecovery reports whether the trustees have signed a recovery that the line is from before. It need not have opened.
func (p *progress) knowsOfRecovery() bool {
	return p.newestChain().Current().Context != p.knownChain().Current().Context
}

// hasMirrors reports whether saved documents have copies beyond the replicas'.
func (p *progress) hasMirrors() bool { return p.knownChain().Current().Config.Mirrors.Quorum > 0 }

// quiet returns how long this replica has had no checkpoint, or 0 before its first.
func (p *progress) quiet() time.Duration {
	if quiet := p.published.Load().Quiet(time.Now()); quiet != health.Never {
		return quiet
	}
	return 0
}

// submitSlack returns how much longer than submitTimeout a change needs, at the pace of the last rounds.
func (p *progress) submitSlack() time.Duration {
	return max(0, p.roundTimes.Load().ToSave(p.published.Load().Gap())-submitTimeout)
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

// isQuiet reports whether checkpoints have stopped coming.
func (p *progress) isQuiet() bool { return p.published.Load().isQuiet() }

func (p *publication) isQuiet() bool { return p.Quiet(time.Now()) >= health.QuietAfter }
