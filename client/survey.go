package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/trust"
)

const (
	// staleAfter is the age at which a checkpoint prompts a second opinion.
	staleAfter = 3 * time.Second
	// A survey waits surveyTime for slow nodes, and the next is surveyGap later.
	surveyTime = 750 * time.Millisecond
	surveyGap  = time.Second
	// surveyWitnesses is how many witnesses are asked, besides every mirror.
	surveyWitnesses = 8
)

// survey looks for a newer checkpoint than the client has: at every replica,
// and at the replicas of any epoch that the mirrors or witnesses know of. It
// reports whether it found one. Only one call at a time pays for it.
func (c *Client) survey(ctx context.Context) bool {
	last, now := c.surveyed.Load(), time.Now()
	if now.UnixNano() < last || !c.surveyed.CompareAndSwap(last, now.Add(surveyGap+2*surveyTime).UnixNano()) {
		return false
	}
	defer func() { c.surveyed.Store(time.Now().Add(surveyGap).UnixNano()) }()
	before := c.Head()
	if len(c.options.Replicas) == 0 {
		if later := c.findLaterEpoch(ctx); later != nil {
			c.listReplicas(later.Config.Replicas)
		}
	}
	inParallel(ctx, *c.replicas.Load(), func(ctx context.Context, e *endpoint) {
		_, _ = c.fetchHead(ctx, e, "") // a replica that fails here fails the next call too, which reports it
	})
	after := c.Head()
	return after != nil && (before == nil || before.Number.Less(after.Number))
}

// findLaterEpoch returns the newest epoch that the trustees have signed, if it
// is past the client's. It may never have opened, so it is only a lead.
func (c *Client) findLaterEpoch(ctx context.Context) *trust.Epoch {
	chain := c.Chain()
	config := chain.Current().Config
	witnesses := slices.DeleteFunc(slices.Clone(config.Witnesses.Members), func(w trust.Cosigner) bool { return w.Stock })
	rand.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
	var nodes []*endpoint
	for _, cosigner := range slices.Concat(config.Mirrors.Members, witnesses[:min(len(witnesses), surveyWitnesses)]) {
		if e, err := c.endpoint(cosigner.URL); err == nil {
			nodes = append(nodes, e)
		}
	}
	var mu sync.Mutex
	newest := chain.Current()
	inParallel(ctx, nodes, func(ctx context.Context, e *endpoint) {
		records, err := fetchRecords(ctx, e, "/epochs", chain)
		if err != nil {
			return
		}
		longer, _ := chain.Salvage(records...) // a bad record is only this node's fault
		mu.Lock()
		defer mu.Unlock()
		if longer.Current().Number > newest.Number {
			newest = longer.Current()
		}
	})
	if newest == chain.Current() {
		return nil
	}
	return newest
}

func inParallel(ctx context.Context, nodes []*endpoint, ask func(context.Context, *endpoint)) {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	var wg sync.WaitGroup
	for _, e := range nodes {
		wg.Go(func() { ask(ctx, e) })
	}
	wg.Wait()
}
