package ruling

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
)

// A replay without the ruling applies all that the ruling voids, which an intruder can make as costly as it
// likes. So it has an allowance. That is counted, and neither timed nor measured: the operator and each
// trustee must come to the same findings, on any machine and over any link.
const (
	// A read takes up to half a microsecond, on one core.
	leastReads, readsEach = 1 << 19, 1
	// The usual registry takes about as many bytes for each entry.
	leastBytes, bytesEach = 256 << 20, 4
)

// Allowance is what a replay of size entries without the ruling may cost, unless another is given.
func Allowance(given *replay.Cost, size uint64) replay.Cost {
	if given != nil {
		return *given
	}
	return replay.Cost{Reads: leastReads + readsEach*int64(size), Bytes: leastBytes + bytesEach*int64(size)}
}

// Unruled is the outcome of an audit's replay without the ruling. A later audit of the very same log
// and ruling need not repeat it, as a recovery's after its fence, if nothing was logged meanwhile.
type Unruled struct {
	// Replay is nil unless it has a state. An audit of a longer log can then go on from it.
	Replay *replay.Result

	of   unruledInput
	gaps replay.Gaps
	// verdicts are only those on authority, or nil, if the replay was givenUp. root is zero without a state.
	verdicts *replay.Ledger
	givenUp  bool
	root     entry.Hash
	// remarks is the replay, with or without a state, or nil if it was given up.
	remarks *replay.Result
}

// unruledInput is, with the gaps, all that the outcome depends on. The ruled verdicts fix what is left of the allowance.
type unruledInput struct {
	head             checkpoint.Tree
	epochs           int
	rules, reach     uint64
	ruled, certified entry.Hash
}

func (h *Hearing) unruledInput() unruledInput {
	in := unruledInput{
		head: h.Findings.Head, epochs: len(h.Input.Epochs), rules: cmp.Or(h.Input.Rules, rules.Version),
		reach: h.Findings.Ruling.Reach(), ruled: h.Replay.Ledger.Root(),
	}
	if h.Input.Certified != nil {
		in.certified = h.Input.Certified.Root()
	}
	return in
}

func (u *Unruled) isOf(h *Hearing) bool {
	return u != nil && u.of == h.unruledInput() && slices.Equal(u.gaps, h.Replay.Gaps)
}

// withoutRuling brings h.Unruled up to date with the findings' ruling.
func (h *Hearing) withoutRuling(ctx context.Context) (_ *Unruled, err error) {
	switch {
	case h.Unruled.isOf(h):
	case h.Earlier.isOf(h):
		h.Unruled = h.Earlier
	default:
		if h.Unruled, err = h.findUnruled(ctx); err != nil {
			return nil, fmt.Errorf("looking for forgeries that the ruling makes valid: %w", err)
		}
	}
	h.UnruledRoot = h.Unruled.root
	return h.Unruled, nil
}

func (h *Hearing) findUnruled(ctx context.Context) (*Unruled, error) {
	h.Log.Printf("looking for forgeries that the ruling makes valid")
	u, log, o := &Unruled{of: h.unruledInput(), gaps: h.Replay.Gaps}, h.logAgain(), h.unruledOptions()
	h.rulingStart, h.fork = cmp.Or(h.rulingStart, h.Undecided.TakeRulingStart()), cmp.Or(h.fork, h.Undecided.TakeFork())
	o.Fallback = cmp.Or(h.rulingStart, o.Fallback)
	if o.Fork = h.fork; !o.Fork.CountsFrom(o.CountFrom) && h.Counted != nil {
		o.Counted = h.Counted()
	}
	result, err := h.replayUnruled(ctx, log, o)
	if errors.Is(err, replay.ErrTooWide) {
		h.Log.Printf("the replay without the ruling is given up, since %v: each later change that it could have kept out needs a decision", err)
		u.givenUp = true
		u.verdicts, err = h.authorityUnruled(ctx, log, o)
		return u, err
	}
	if err != nil {
		return nil, err
	}
	if u.verdicts, u.remarks = result.Ledger, result; result.State != nil {
		u.Replay, u.root = result, result.State.Root()
	}
	return u, nil
}

// unruledOptions are those of the replay without the draft ruling, but for its allowance. It goes on from no saved
// progress past the ruling's first chunk, since whoever had some would not count the cost of the entries in it.
func (h *Hearing) unruledOptions() replay.UnruledOptions {
	// The ruled replay has shown that the entries before the ruling can be paid for.
	o := replay.UnruledOptions{Prior: h.priorAgain(), CountFrom: h.Findings.Ruling.Reach()}
	o.From = h.Undecided.OnlySignatures()
	return o
}

// replayUnruled is replay.WithoutRuling within what the ruled verdicts leave of the allowance. It may
// fail with replay.ErrTooWide, and the result may have no state.
func (h *Hearing) replayUnruled(ctx context.Context, log replay.Log, o replay.UnruledOptions) (*replay.Result, error) {
	left, err := h.Replay.Ledger.AllowanceLeft(h.Findings.Ruling.Reach(), Allowance(h.Allowance, log.Size))
	if err != nil {
		return nil, err
	}
	o.Allowance = left
	return replay.WithoutRuling(ctx, log, o)
}

// authorityUnruled is replay.JudgeAuthority likewise. It is nil if even that costs too much.
func (h *Hearing) authorityUnruled(ctx context.Context, log replay.Log, o replay.UnruledOptions) (verdicts *replay.Ledger, err error) {
	o.Allowance, err = h.Replay.Ledger.AuthorityLeft(h.Findings.Ruling.Reach(), Allowance(h.Allowance, log.Size))
	if err == nil {
		verdicts, err = replay.JudgeAuthority(ctx, log, o)
	}
	if errors.Is(err, replay.ErrTooWide) {
		return nil, nil
	}
	return verdicts, err
}
