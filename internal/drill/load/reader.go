package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trie"
)

var errLate = errors.New("no outcome within the timeout")

// newReader returns a sender of lookups.
func (r *run) newReader() sender {
	d := newDice()
	questions, queries := make([]question, r.BulkLookups), make([]state.Query, r.BulkLookups)
	return func(ctx context.Context, n uint64, planned time.Time) {
		d.reset(r.Seed, n)
		for i := range questions {
			questions[i] = r.mix.question(d)
			queries[i] = questions[i].Query
		}
		floor := r.savedSize.Load()
		answers, err := r.ask(ctx, queries, planned)
		took, bytes := time.Since(planned), 0
		for i, a := range answers {
			bytes += a.ProofSize()
			size := a.Head.Tree.Size
			wrong := r.catalog.judge(questions[i], a.Answer, size)
			if size < floor && r.Reader == nil { // only the writer's client is owed its writes
				wrong = fmt.Errorf("it is from a log of %d entries, after entry %d was saved", size, floor-1)
			}
			if wrong != nil {
				r.fault(questions[i], fmt.Errorf("%w (%s answered at checkpoint %s, %s into the run)", wrong, a.Replica, a.Head.Number, time.Since(r.began)))
			}
		}
		if err == nil && took > r.Timeout {
			err = errLate
		}
		if err == nil {
			r.answered.Add(int64(len(answers)))
			r.proofBytes.Add(int64(bytes))
		} else {
			took = max(took, r.Timeout)
			r.secondOf(planned).failedLookups.Add(uint64(len(queries)))
			if errors.Is(err, trie.ErrProof) || isFork(err) {
				r.fault(questions[0], err)
			} else {
				r.note(err, len(queries))
			}
		}
		r.lookups.add(took, len(queries))
		raise(&r.secondOf(planned).slowestLookup, uint64(took.Milliseconds()))
	}
}

func (r *run) ask(ctx context.Context, queries []state.Query, planned time.Time) ([]*client.Answer, error) {
	if time.Since(planned) > r.Timeout {
		return nil, errLate
	}
	c := cmp.Or(r.Reader, r.client)
	if len(queries) > 1 {
		return c.LookupMany(ctx, queries)
	}
	answer, err := c.Lookup(ctx, queries[0])
	if err != nil {
		return nil, err
	}
	return []*client.Answer{answer}, nil
}

func isFork(err error) bool {
	_, fork := errors.AsType[*client.ForkError](err)
	return fork
}

// awaitReader waits until a separate reader has seen all that the catalog holds.
func (r *run) awaitReader(ctx context.Context) error {
	for deadline := time.Now().Add(time.Minute); r.Reader != nil && ctx.Err() == nil; time.Sleep(lagPoll) {
		head, err := r.Reader.Refresh(ctx)
		if err == nil && !head.Number.Less(r.client.Head().Number) {
			break
		}
		if time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("no follower has reached checkpoint %s", r.client.Head().Number), err)
		}
	}
	return ctx.Err()
}
