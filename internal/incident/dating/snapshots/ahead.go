package snapshots

import (
	"context"
	"sync"

	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// An Ahead fetches what the witnesses have cosigned since their files were written. That needs no head, so it can
// use a link that stands idle while one is settled. A Set takes each reply in place of the same question of its own.
type Ahead struct {
	// asked maps a question to the channel that gets its reply.
	asked sync.Map
}

type question struct {
	witness     sig.PublicKey
	epoch, from uint64
}

type reply struct {
	rows []clock.Row
	err  error
}

// AskAhead asks each witness that has a file in dir, until ctx ends.
func AskAhead(ctx context.Context, client *cosign.Client, chain *trust.Chain, dir string) *Ahead {
	a, s := new(Ahead), New(Options{Chain: chain, Dir: dir})
	for _, w := range s.witnesses {
		rows, _ := s.read(w.from)
		if len(rows) == 0 || isDueAfresh(rows) {
			continue
		}
		q, replied := question{w.from.Key, chain.Current().Number, endOf(rows)}, make(chan reply, 1)
		a.asked.Store(q, replied)
		go func() {
			limited, cancel := context.WithTimeout(ctx, fetchLimit)
			defer cancel()
			more, err := client.Rows(limited, w.from, chain, q.from)
			replied <- reply{more, err}
		}()
	}
	return a
}

// take returns the rows that came for a question, if it was asked. It gives them only once. a may be nil.
func (a *Ahead) take(ctx context.Context, q question) reply {
	if a == nil {
		return reply{}
	}
	replied, wasAsked := a.asked.LoadAndDelete(q)
	if !wasAsked {
		return reply{}
	}
	select {
	case r := <-replied.(chan reply):
		return r
	case <-ctx.Done():
		return reply{err: ctx.Err()}
	}
}

// rowsFrom is cosign.Client.Rows, but asks only for what did not come ahead. The head may be newer than that reply.
func (s *Set) rowsFrom(ctx context.Context, w trust.Cosigner, from uint64) ([]clock.Row, error) {
	early := s.Ahead.take(ctx, question{w.Key, s.Chain.Current().Number, from})
	if early.err == nil && s.Head != nil && endOf(early.rows) >= max(1, s.Head.Size()) {
		return early.rows, nil
	}
	more, err := s.Client.Rows(ctx, w, s.Chain, max(from, endOf(early.rows)))
	return cosign.ExtendRows(s.Chain, early.rows, more), err
}
