package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A sender takes signed changes to an outcome, and remembers those that may have landed.
type sender struct {
	client   *Client
	doubtful sync.Map // the IDs of changes whose outcome was unknown
	underWay underWay
	// comparisons are the searches for a stand-in, by the URL of the replica that is late.
	comparisons singleflight.Group
}

// A write is one change on its way.
type write struct {
	change *Change
	id     entry.ID
	wire   api.Submission
	doubt  bool        // some attempt may have landed
	late   []lateWrite // attempts that may land too, unless they end in refusals
	last   error       // why the latest attempt did not settle it
	result *Result
	head   *Head // of its receipt
	copy   *loggedCopy
	// metOverload says that some attempt was turned away as busy.
	metOverload bool
	// earlier is the same change in a call that had not ended when this one began.
	earlier *write
	// Other calls may read refused and saved once ended is closed.
	ended          <-chan struct{}
	refused, saved bool
}

func newWrite(change *Change, result *Result) *write {
	w := &write{change: change, id: change.ID(), doubt: change.InDoubt, result: result}
	w.wire.Entry, w.wire.AsSeen = change.Bytes(), change.AsSeen
	w.wire.NoAssignments = change.Keeps && change.Op.Code() == entry.CodeTransfer
	for _, d := range change.Documents {
		w.wire.Documents = append(w.wire.Documents, d)
	}
	return w
}

func (w *write) settled() bool { return *w.result != Result{} }

func (w *write) mayHaveLanded() bool {
	return w.doubt || slices.ContainsFunc(w.late, lateWrite.isUnrefused)
}

// send gives every write a result.
func (s *sender) send(ctx context.Context, writes []*write) {
	end := s.underWay.begin(writes)
	defer end()
	for _, w := range writes { // after begin, so that no call ends unnoticed between the two
		if _, doubtful := s.doubtful.Load(w.id); doubtful {
			w.doubt = true
		}
		s.sendPages(ctx, w)
	}
	ctx, cancel := context.WithTimeout(ctx, s.client.options.Timeout)
	defer cancel()
	began := time.Now()
	s.pursue(ctx, writes)
	var again []*write
	for _, w := range writes {
		if s.recoveredSinceReceipt(ctx, w, began) {
			*w.result, w.copy, w.doubt, again = Result{}, nil, true, append(again, w)
			continue
		}
		// Even a busy replica gives the receipt for what a late request or an earlier call has saved meanwhile.
		savedLate := w.copy == nil && OutcomeOf(w.result.Err) == api.Unknown && slices.ContainsFunc(w.late, lateWrite.saysSaved)
		if (s.awaitEarlier(ctx, w) || savedLate) && ctx.Err() == nil {
			*w.result, again = Result{}, append(again, w)
		}
	}
	s.pursue(ctx, again)
}

// recoveredSinceReceipt reports whether a write's receipt is from before a recovery, which may have undone the
// change. A replica that the recovery left behind gives its old receipts for ever, so only the others can tell.
func (s *sender) recoveredSinceReceipt(ctx context.Context, w *write, began time.Time) bool {
	if w.head == nil || !w.head.mayBeStale(began) {
		return false
	}
	s.client.surveys.awaitSurvey(ctx)
	return s.client.Head().context() != w.head.context()
}

// pursue asks the replicas in turn, until each write has a result.
func (s *sender) pursue(ctx context.Context, writes []*write) {
	t := failover{client: s.client, began: time.Now()}
	open := slices.DeleteFunc(slices.Clone(writes), (*write).settled)
	for len(open) > 0 && ctx.Err() == nil {
		e := t.next()
		if e == nil {
			patience := refusalPatience
			if t.noneTakesWrites() {
				patience = 0
			}
			t.inDoubt = slices.ContainsFunc(open, (*write).mayHaveLanded)
			if t.inDoubt {
				patience = s.client.options.Timeout
			}
			if !t.again(ctx, patience) {
				break
			}
			continue
		}
		e = t.firstAwake(ctx, e)
		if e == nil {
			continue
		}
		err := s.attempt(ctx, &t, e, open)
		open = slices.DeleteFunc(open, (*write).settled)
		if err != nil {
			for _, w := range open {
				w.last = err
			}
			break
		}
	}
	for _, w := range open {
		s.giveUp(w, cmp.Or(w.last, t.err(ctx)), !t.noneTakesWrites())
	}
	// These can take all the time that is left, so they come last.
	for _, w := range writes {
		if w.copy != nil {
			s.judgeCopy(ctx, w)
		}
	}
	for _, w := range writes {
		s.awaitLate(w)
	}
}

// giveUp ends a write that is not known to be saved.
func (s *sender) giveUp(w *write, cause error, temporary bool) {
	if !w.doubt {
		w.result.Err = &RefusedError{cause.Error(), temporary, cause}
		return
	}
	s.doubtful.Store(w.id, true)
	sent := *w.change // other calls may be reading the caller's
	sent.InDoubt = true
	w.result.Err = &UnknownError{Cause: cause, Change: &sent}
}

// settle checks a replica's claim that w is saved, and ends w if it is proven.
func (s *sender) settle(w *write, head *Head, r api.Result) error {
	logged := w.wire.Entry
	if r.Entry != nil {
		logged = r.Entry
	}
	if err := head.Tree.Includes(r.Index, logged, r.Proof); err != nil {
		return fmt.Errorf("its receipt: %w", err)
	}
	aside, err := head.setAside(r)
	if err != nil {
		return err
	}
	if aside != nil && aside.ID == w.id { // a missing signature may be the very reason
		w.result.Err = &SetAsideError{*aside}
	} else if r.Entry != nil {
		copied, err := entry.ParseChange(logged)
		if err != nil || copied.ID() != w.id {
			return fmt.Errorf("entry %d is offered as the change, but is another", r.Index)
		}
		w.copy = &loggedCopy{head, r.Index, copied}
	}
	s.doubtful.Delete(w.id)
	w.head, w.result.Receipt = head, head.receipt(r.Index, logged, r.Proof)
	return nil
}

// outlived reports whether a cosigned head shows that the change can no longer
// enter the log. Until one does, a replica's "final" does not end a doubt.
func (s *sender) outlived(ctx context.Context, change *Change) bool {
	shows := func(head *Head) bool {
		if head == nil {
			return false
		}
		if head.context() != change.Context {
			return slices.ContainsFunc(head.chain.UpTo(head.Number.Epoch).Epochs(), func(e *trust.Epoch) bool {
				return e.Context == change.Context
			})
		}
		if rules.CheckRetired(uint64(head.chain.Epoch(head.Number.Epoch).Config.Rules), change.Op) != nil {
			return true
		}
		_, lapses := change.Op.(*entry.RecordOp)
		return lapses && head.Tree.Size > change.Stamp.Seen && head.Tree.Size-change.Stamp.Seen > rules.Window
	}
	if shows(s.client.Head()) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, readAttempt)
	defer cancel()
	head, err := s.client.refresh(ctx, true)
	return err == nil && shows(head)
}
