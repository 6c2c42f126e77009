package recovery

import (
	"context"
)

// A step is one of the five, or the place before the first or after the last.
type step int

const (
	stepNone step = iota
	stepPrepare
	stepFence
	stepDraft
	stepOpen
	stepFinish
	stepDone
)

// A stage says how far the files in a directory show this recovery to have come.
type stage struct {
	// isCertified says that it has its certificate, and isOffered that it has one that lacks only the cosignatures.
	isCertified, isOffered bool
	// seedIsWhole says that the seed for that certificate is as it was written.
	seedIsWhole bool
	// isOutvoted says that the cosigners have voted for another opening than the one that was offered.
	isOutvoted bool
}

// next chooses the step that follows last. The first three are never skipped for their own files' sake: an order or
// a record may have been damaged, replaced or overtaken since it was written, and only those steps can tell.
func (s stage) next(last step) step {
	switch {
	case last != stepNone:
		return last + 1
	case !s.seedIsWhole: // only an audit can write it again
		return stepPrepare
	case s.isCertified:
		return stepFinish
	case s.isOffered && !s.isOutvoted:
		return stepOpen
	}
	return stepPrepare
}

// A pass goes through the steps once, until the end or the first that cannot go on.
type pass struct {
	options *Options
	view    *view
	asked   *request
	held    *standby
	outcome *Outcome

	// whileWaiting gets the next step ready, if the pass has stopped for signatures.
	whileWaiting func(context.Context) error
	// failure is the last of those that was logged.
	failure string
}

func newPass(options *Options, held *standby) *pass {
	v := newView(options.Setup)
	return &pass{options: options, view: v, asked: newRequest(options, v), held: held, outcome: new(Outcome)}
}

func (p *pass) run(ctx context.Context) error {
	found, err := surveyor{dir: p.view.dir, log: p.view.log, view: p.view, asked: p.asked, outcome: p.outcome}.run(ctx)
	if err != nil {
		return err
	}
	// A step that is skipped has the result that the directory gives for it.
	var ready *prepared
	var closed *fenced
	signed, open := &signedRecord{record: found.record}, found.opened
	for next := found.stage.next(stepNone); next != stepDone && err == nil; next = found.stage.next(next) {
		switch next {
		case stepPrepare:
			ready, err = p.prepareStep().run(ctx, found)
		case stepFence:
			p.whileWaiting = ready.trial.follow
			closed, err = p.fenceStep().run(ctx, ready)
		case stepDraft:
			draft := p.draftStep(closed)
			p.whileWaiting = func(ctx context.Context) error {
				if p.failure != "" {
					return nil // the seed is tried again once the record is signed
				}
				return draft.beginSeed(ctx)
			}
			signed, err = draft.run(ctx)
		case stepOpen:
			open, err = p.openStep(signed).run(ctx, found)
		case stepFinish:
			err = p.finishStep(open).run(ctx)
		}
	}
	return err
}

// meanwhile does what can be done while signatures are awaited. Whatever fails here is tried again once they are in.
func (p *pass) meanwhile(ctx context.Context) {
	if err := p.whileWaiting(ctx); err != nil && ctx.Err() == nil && err.Error() != p.failure {
		p.failure = err.Error()
		p.view.log.Printf("WARNING: while waiting for the trustees: %v", err)
	}
}
