package replica

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/trust"
)

// A lostRound is entries that cosigners were shown, with any documents that came along.
type lostRound struct {
	entries   [][]byte
	documents []document.Document
}

// lostRounds fetches rounds that cosigners were shown, and that this replica lacks.
type lostRounds struct {
	archive  *archive.Archive
	group    *peer.Group
	web      *http.Client
	dropped  *droppedRounds
	limits   *limits
	copyURLs func(*trust.Chain) []string
	// late are the calls that outlasted their tries.
	late retry.Kept[roundAt, *lostRound]
}

var errNoCopy = errors.New("no replica or mirror that answers has those entries")

// fetch returns the entries that take the log from a saved size to tree,
// from the first peer or mirror whose copy hashes to it, or who has dropped them.
func (l *lostRounds) fetch(ctx context.Context, chain *trust.Chain, saved uint64, tree checkpoint.Tree) (*lostRound, error) {
	if tree.Size <= saved || tree.Size-saved > maxLostEntries {
		return nil, fmt.Errorf("cosigners are at size %d, and no copy proves more than %d saved", tree.Size, saved)
	}
	var asks []askForRound
	for _, url := range l.copyURLs(chain) {
		asks = append(asks, askForRound{url + "/log", func(ctx context.Context) *lostRound {
			// A copy that trickles holds up no try, but only its own call.
			entries, err := tiles.NewClient(ctx, url+"/log", l.web).WhileArriving().Read(saved, int(tree.Size-saved), &segment.Buffer{Limit: maxLostBytes})
			if err != nil || !l.growsTo(saved, entries, tree) {
				return nil
			}
			return &lostRound{entries: entries}
		}})
	}
	limited, done := l.limits.try(ctx, &l.limits.lostRound, fetchTimeout)
	found, late := l.askAll(limited, saved, tree, asks)
	done(found != nil || late > 1) // one silent copy is no reason to wait longer
	if found == nil {
		found = l.findDropped(ctx, saved, tree)
	}
	if found == nil {
		return nil, fmt.Errorf("cosigners are at size %d, and %w", tree.Size, errNoCopy)
	}
	return found, nil
}

// growsTo reports whether entries take the log from a saved size to tree.
func (l *lostRounds) growsTo(saved uint64, entries [][]byte, tree checkpoint.Tree) bool {
	got, err := grow(l.archive.Log, saved, entries)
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
func (l *lostRounds) askAll(ctx context.Context, saved uint64, tree checkpoint.Tree, asks []askForRound) (found *lostRound, late int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	askOne := func(ctx context.Context, ask askForRound) (*lostRound, error) {
		given, _ := l.late.Ask(ctx, roundAt{ask.place, saved, tree}, func(ctx context.Context) (*lostRound, bool) {
			given := ask.call(ctx)
			return given, given != nil
		})
		return given, ctx.Err()
	}
	for answer := range fetch.AtOnce(ctx, asks, askOne) {
		switch {
		case found != nil: // The loop goes on, so that each late call is kept before they are dropped.
		case answer.Value != nil:
			found = answer.Value
			cancel()
		case answer.Err != nil:
			late++
		}
	}
	if found != nil {
		l.late.Drop(func(at roundAt) bool { return at.tree == tree })
	}
	return found, late
}

// findDropped returns the entries that take the log from a saved size to tree,
// and any documents, if a replica has dropped them.
func (l *lostRounds) findDropped(ctx context.Context, saved uint64, tree checkpoint.Tree) *lostRound {
	if own := l.pickDropped(l.dropped.list(), saved, tree); own != nil {
		return own
	}
	ctx, cancel := context.WithTimeout(ctx, l.group.Patience(surveyTimeout))
	defer cancel()
	var asks []askForRound
	for _, id := range l.group.Others() {
		asks = append(asks, askForRound{l.group.URL(id) + droppedPath, func(ctx context.Context) *lostRound {
			list, _ := l.group.Client(id).Call(ctx, droppedPath, nil) // what came is checked
			return l.pickDropped(list, saved, tree)
		}})
	}
	found, _ := l.askAll(ctx, saved, tree, asks)
	return found
}

// pickDropped is findDropped in one replica's list.
func (l *lostRounds) pickDropped(list []byte, saved uint64, tree checkpoint.Tree) *lostRound {
	for _, rd := range parseDropped(list) {
		if rd.from.Size > saved || rd.to.Size < tree.Size {
			continue
		}
		if entries := rd.entries[saved-rd.from.Size : tree.Size-rd.from.Size]; l.growsTo(saved, entries, tree) {
			return &lostRound{entries, slices.DeleteFunc(rd.documents, func(d document.Document) bool { return !d.Matches(d.Data) })}
		}
	}
	return nil
}

// gatherDocuments gives rd its documents, from those at hand or any copy.
func (l *lostRounds) gatherDocuments(ctx context.Context, rd *round, atHand []document.Document) error {
	have := map[document.Key][]byte{}
	for _, d := range atHand {
		have[d.Key] = d.Data
	}
	var needed []document.Key
	for i, b := range rd.entries {
		needed = document.Needed(needed, rd.from.Size+uint64(i), b)
	}
	lacking := slices.DeleteFunc(slices.Clone(needed), func(key document.Key) bool { return have[key] != nil })
	err := l.archive.GatherDocuments(ctx, lacking, func(key document.Key, data []byte) { have[key] = slices.Clone(data) })
	if err != nil {
		return err
	}
	for _, key := range needed {
		if have[key] == nil { // a copy that was set aside as slow may have it
			have[key], err = l.archive.DocumentUntil(ctx, key)
		}
		if err != nil {
			return fmt.Errorf("document %s of entry %d: %w", key.Hash, key.Index, err)
		}
		rd.documents = append(rd.documents, document.Document{Key: key, Data: have[key]})
	}
	return nil
}
