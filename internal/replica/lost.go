package replica

import (
	"context"
	"fmt"
	"sync"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/archive/tiles"
	"meridian.example/cadastre/trust"
)

// A lostRound is entries that cosigners were shown, with any documents that came along.
type lostRound struct {
	entries   [][]byte
	documents []document.Document
}

// fetchLostRound returns the entries that take the log from a saved size to tree,
// from the first peer or mirror whose copy hashes to it, or who has dropped them.
func (r *Replica) fetchLostRound(ctx context.Context, chain *trust.Chain, saved uint64, tree checkpoint.Tree) (*lostRound, error) {
	if tree.Size <= saved || tree.Size-saved > maxLostEntries {
		return nil, fmt.Errorf("cosigners are at size %d, and no copy proves more than %d saved", tree.Size, saved)
	}
	var asks []askForRound
	for _, url := range r.copyURLs(chain) {
		asks = append(asks, askForRound{url + "/log", func(ctx context.Context) *lostRound {
			// A copy that trickles holds up no try, but only its own call.
			entries, err := tiles.NewClient(ctx, url+"/log", r.web).WhileArriving().Read(saved, int(tree.Size-saved), &segment.Buffer{Limit: maxLostBytes})
			if err != nil || !r.growsTo(saved, entries, tree) {
				return nil
			}
			return &lostRound{entries: entries}
		}})
	}
	limited, done := r.limit(ctx, &r.limits.lostRound, fetchTimeout)
	found, late := r.askAll(limited, saved, tree, asks)
	done(found != nil || late > 1) // one silent copy is no reason to wait longer
	if found == nil {
		found = r.findDropped(ctx, saved, tree)
	}
	if found == nil {
		return nil, fmt.Errorf("cosigners are at size %d, and no replica or mirror that answers has those entries", tree.Size)
	}
	return found, nil
}

// growsTo reports whether entries take the log from a saved size to tree.
func (r *Replica) growsTo(saved uint64, entries [][]byte, tree checkpoint.Tree) bool {
	got, err := grow(r.archive.Log, saved, entries)
	return err == nil && got == tree
}

// An askForRound asks at one place for a lost round, and gives nil unless that has it.
type askForRound struct {
	place string
	call  func(context.Context) *lostRound
}

// A roundAt names a call for a lost round.
type roundAt struct {
	place string
	saved uint64
	tree  checkpoint.Tree
}

// askAll returns the first round that any place gives before ctx ends, or else how many places were late.
// Their calls stay open for the next try, since a large round can take longer than a leader may wait.
func (r *Replica) askAll(ctx context.Context, saved uint64, tree checkpoint.Tree, asks []askForRound) (_ *lostRound, late int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var wg sync.WaitGroup
	rounds := make(chan *lostRound, len(asks))
	for _, ask := range asks {
		wg.Go(func() {
			found, _ := r.lateRounds.Ask(ctx, roundAt{ask.place, saved, tree}, func(ctx context.Context) (*lostRound, bool) {
				found := ask.call(ctx)
				return found, found != nil
			})
			rounds <- found
		})
	}
	for range asks {
		if found := <-rounds; found != nil {
			cancel()
			wg.Wait() // so that each late call is kept by now, and is dropped
			r.lateRounds.Drop(func(at roundAt) bool { return at.tree == tree })
			return found, late
		}
		if ctx.Err() != nil {
			late++
		}
	}
	return nil, late
}
