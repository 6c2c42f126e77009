package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client/internal/transport"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// An Answer is what the registry held at Head, proven.
type Answer struct {
	*state.Answer
	Head *Head
	// Replica is the URL that answered.
	Replica string
	// Fence is the trustees' order that closed Head's epoch, verified. A recovery may then
	// undo the answer. If the replica does not tell of it, the cosigners do once Head is 3 s old.
	// Nil proves nothing before that, nor with Options.Replicas, since no cosigner is then asked.
	Fence *trust.Fence
	// Span is nil unless the answer rests on pages of different states.
	Span *Span

	proof []byte
}

// ProofSize is the length of the state proof, in bytes.
func (a *Answer) ProofSize() int { return len(a.proof) }

// Receipt returns the answer as a file that anyone can check offline.
func (a *Answer) Receipt() *receipt.Receipt {
	if a.proof == nil {
		return nil
	}
	r := a.Head.receipt(a.Head.Tree.Size-1, a.Head.wire.Seal, a.Head.wire.SealProof)
	r.Query = a.Query.String()
	r.StateProof = a.proof
	return r
}

// Find is Lookup for a query as people type it: an address, a prefix, a range,
// an AS number, a holder, or anything else that state.ParseTyped reads.
func (c *Client) Find(ctx context.Context, query string) (*Answer, error) {
	q, err := state.ParseTyped(query)
	if err != nil {
		return nil, err
	}
	return c.Lookup(ctx, q)
}

// Lookup answers one query. That nothing matches is an answer, and is proven too. If a handle is nobody's but is one of
// a holder's [state.Holder.OtherNames], the answer is that for the holder's id. That nobody has such a name is not proven.
func (c *Client) Lookup(ctx context.Context, q state.Query) (*Answer, error) {
	answer, err := c.lookup(ctx, q)
	if err != nil {
		return nil, err
	}
	answers := []*Answer{answer}
	if err := c.findByOtherNames(ctx, answers); err != nil {
		return nil, err
	}
	return answers[0], nil
}

func (c *Client) lookup(ctx context.Context, q state.Query) (*Answer, error) {
	answer, err := c.readAnswer(ctx, q)
	if err == nil {
		err = checkSetsApart(answer)
	}
	if err == nil {
		err = c.confirmCustody(ctx, answer)
	}
	if err != nil {
		return nil, err
	}
	return answer, nil
}

// confirmCustody asks for the pool, if an answer's proof leaves open whether its holder is custodial.
func (c *Client) confirmCustody(ctx context.Context, answers ...*Answer) error {
	if !slices.ContainsFunc(answers, func(a *Answer) bool { return a.Holder != nil && a.Holder.CustodyUnconfirmed }) {
		return nil
	}
	pool, err := c.readAnswer(ctx, state.Query{Kind: state.QueryHolder, Holder: entry.Pool, Limit: 1})
	if err != nil {
		return err
	}
	for _, a := range answers {
		a.Holder.ConfirmCustody(pool.Holder)
	}
	return nil
}

func (c *Client) readAnswer(ctx context.Context, q state.Query) (*Answer, error) {
	if err := q.Check(); err != nil {
		return nil, err
	}
	target := api.PathLookup + "?q=" + url.QueryEscape(q.String()) + "&"
	// A long page would hold up the lookups behind it.
	short := (q.Limit != 0 || q.Kind != state.QueryInside && q.Kind != state.QueryHoldings) && q.Kind != state.QuerySet && q.Limit < state.DefaultLimit
	ask := func(ctx context.Context, e *endpoint, floor *Head, patience time.Duration, strict bool) (*Answer, *Head, error) {
		began := time.Now()
		least, step := c.lookupArgs(e, floor, began, strict)
		body, err := e.Lookup(target+least+step, short && !c.options.NoPipelining, transport.Deadline(ctx, patience))
		if err != nil {
			return nil, nil, err
		}
		if short {
			c.replicas.noteAnswer(e, time.Since(began))
		}
		reply, head, err := c.openAnswer(ctx, e, floor, body, patience)
		if err != nil {
			return nil, nil, err
		}
		answer, err := c.nextAnswer(ctx, &reply, e, head, q)
		return answer, head, err
	}
	return readShort(ctx, c, short, func(ctx context.Context, e *endpoint, floor *Head, patience time.Duration) (*Answer, *Head, error) {
		answer, head, err := ask(ctx, e, floor, patience, false)
		// None of these is a fault of a cache or a load balancer, so it is asked again at once.
		// A server that is behind may refuse a query that only later rules can answer.
		if err != nil && (errors.Is(err, ErrStale) || errors.Is(err, errHeadGone) || q.CheckVersion(0) != nil && hasCode(err, api.CodeBadRequest)) {
			return ask(ctx, e, c.Head(), patience, true)
		}
		return answer, head, err
	})
}

// LookupMany is Lookup for queries in order, many to a request. A long list may span several
// checkpoints, each no older than the one before, except that a holder which is found by another name is asked for last.
func (c *Client) LookupMany(ctx context.Context, queries []state.Query) ([]*Answer, error) {
	answers, err := c.lookupInBulk(ctx, queries)
	if err == nil {
		err = c.findByOtherNames(ctx, answers)
	}
	if err != nil {
		return nil, err
	}
	return answers, nil
}

// lookupEach takes each name only as a handle. One query goes by itself, so that a cache can answer it.
func (c *Client) lookupEach(ctx context.Context, queries []state.Query) ([]*Answer, error) {
	if len(queries) != 1 {
		return c.lookupInBulk(ctx, queries)
	}
	answer, err := c.lookup(ctx, queries[0])
	if err != nil {
		return nil, err
	}
	return []*Answer{answer}, nil
}

func (c *Client) lookupInBulk(ctx context.Context, queries []state.Query) ([]*Answer, error) {
	answers := make([]*Answer, 0, len(queries))
	for done := 0; done < len(queries); done = len(answers) {
		batch := slices.Clone(queries[done:min(len(queries), done+api.MaxBulkLookups)]) // a late attempt outlasts the call
		var request []byte
		for _, q := range batch {
			if err := q.Check(); err != nil {
				return nil, err
			}
			request = append(append(request, q.String()...), '\n')
		}
		some, err := read(ctx, c, func(ctx context.Context, e *endpoint, floor *Head) (some []*Answer, _ *Head, _ error) {
			body, err := e.Post(ctx, api.PathLookups+"?"+floor.floor(), request)
			if err != nil {
				return nil, nil, err
			}
			reply, head, err := c.openAnswer(ctx, e, floor, body, 0)
			if err != nil {
				return nil, nil, err
			}
			for i := 0; i == 0 || i < len(batch) && reply.More(); i++ {
				answer, err := c.nextAnswer(ctx, &reply, e, head, batch[i])
				if err != nil {
					return nil, nil, err
				}
				some = append(some, answer)
			}
			return some, head, nil
		})
		if err != nil {
			return nil, err
		}
		answers = append(answers, some...)
	}
	if err := checkSetsApart(answers...); err != nil {
		return nil, err
	}
	if err := c.confirmCustody(ctx, answers...); err != nil {
		return nil, err
	}
	return answers, nil
}

func (c *Client) openAnswer(ctx context.Context, e *endpoint, floor *Head, body []byte, patience time.Duration) (api.Answer, *Head, error) {
	reply, err := api.ParseAnswer(body)
	if err != nil {
		return reply, nil, err
	}
	head, err := c.heads.resolveWithin(ctx, e, floor, reply.Checkpoint, reply.Cosigned, patience)
	if err != nil {
		return reply, nil, err
	}
	return reply, head, c.heads.checkFenceClaim(ctx, e, head)
}

func (c *Client) nextAnswer(ctx context.Context, reply *api.Answer, e *endpoint, head *Head, q state.Query) (*Answer, error) {
	proof, err := reply.NextProof()
	if err != nil {
		return nil, err
	}
	found, err := state.Verify(head.StateRoot, q, proof)
	if err != nil {
		return nil, c.heads.unproven(ctx, e, head, fmt.Errorf("its answer to %s is not proven at checkpoint %s: %w", q, head.Number, err))
	}
	return &Answer{Answer: found, Head: head, Replica: e.URL, Fence: c.heads.fenceOf(head), proof: proof}, nil
}
