package feed

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/trust"
)

// An offer is a source's newest checkpoint, with the chain that ends at its epoch.
type offer struct {
	source string
	chain  *trust.Chain
	head   *trust.Verified
	err    error
	// end is set in the cosigners' offer, even beside an error.
	end *epochEnd
}

// heads asks every source for its checkpoint, one question at a time. Any one
// mirror may be starved by the leader, or lie, so none is asked in place of another.
type heads struct {
	asking  map[string]bool
	answers chan offer
	latest  map[string]offer
}

func newHeads() heads {
	return heads{asking: map[string]bool{}, answers: make(chan offer), latest: map[string]offer{}}
}

func (h *heads) ask(ctx context.Context, source string, fetch func() (*trust.Chain, *trust.Verified, error)) {
	h.askFor(ctx, source, func() (o offer) {
		o.chain, o.head, o.err = fetch()
		return o
	})
}

func (h *heads) askFor(ctx context.Context, source string, fetch func() offer) {
	if h.asking[source] {
		return
	}
	h.asking[source] = true
	go func() {
		o := fetch()
		o.source = source
		select {
		case h.answers <- o:
		case <-ctx.Done():
		}
	}()
}

func (h *heads) take(o offer) {
	delete(h.asking, o.source)
	h.latest[o.source] = o
}

// await takes answers until all have come, or patience runs out.
func (h *heads) await(ctx context.Context, patience time.Duration) {
	for over := time.After(patience); len(h.asking) > 0; {
		select {
		case o := <-h.answers:
			h.take(o)
		case <-over:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (h *heads) failures() error {
	var all []error
	for _, source := range slices.Sorted(maps.Keys(h.latest)) {
		if err := h.latest[source].err; err != nil {
			all = append(all, fmt.Errorf("%s: %w", source, err))
		}
	}
	return errors.Join(all...)
}

func fetchCheckpoint(ctx context.Context, http *http.Client, chain *trust.Chain, mirror string) (*trust.Chain, *trust.Verified, error) {
	note, err := tiles.NewClient(ctx, mirror+"/log", http).Checkpoint()
	if err != nil {
		return nil, nil, err
	}
	signed, err := checkpoint.Parse(note)
	if err != nil {
		return nil, nil, err
	}
	known, named := chain.Current().Number, trust.NumberOf(signed.Checkpoint).Epoch
	if named <= known {
		return chain.Follow(signed)
	}
	var bundle trust.Bundle
	retry.AmongServers(ctx, func() bool {
		var records []byte
		if records, err = tiles.NewClient(ctx, mirror, http).Get(fmt.Sprintf("epochs?after=%d", known), trust.MaxFileBytes); err == nil {
			bundle, err = trust.ParseBundle(records)
		}
		return err == nil && known+uint64(len(bundle.Records)) < named
	})
	if err != nil {
		return nil, nil, err
	}
	return chain.Follow(signed, bundle.Records...)
}
