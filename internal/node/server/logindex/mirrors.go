package logindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
)

// A new replica has only the hashes of the log's chunks, and takes long to fetch and index them. Meanwhile
// the mirrors search for it. One of them may leave entries out, so a page is all that a quorum has found.
// journal/history-from-mirrors.md has the other ways.

const (
	mirrorPatience = 5 * time.Second
	// mirrorRest is how long a search prefers its own slow way, after too few mirrors answered.
	mirrorRest = 15 * time.Second
	// MostQuestions is how many a replica has open at once. Anyone can cause one, and more would use up the
	// connections that a mirror allows an address, which the leader needs for writes. They would also all time out.
	MostQuestions = 8
)

// ErrBusy means that the mirrors were not asked, since too many questions came first.
var ErrBusy = errors.New("this replica has too many histories waiting for the mirrors; try again")

type mirrors struct {
	remotes []*archive.Remote
	quorum  int
	failed  atomic.Pointer[time.Time]
}

// SetMirrors names those whom AskMirrors asks. One alone is never believed, whatever the quorum.
func (x *Index) SetMirrors(remotes []*archive.Remote, quorum int) {
	m := &mirrors{remotes: remotes, quorum: max(2, quorum)}
	if len(remotes) < m.quorum {
		m = nil
	}
	x.mirrors.Store(m)
}

// PrefersMirrors reports whether AskMirrors is the quicker way to what lies below before, in a log of that size.
// One chunk with no filter is usual, and is read.
func (x *Index) PrefersMirrors(before, size uint64) bool {
	m := x.mirrors.Load()
	if m == nil || before <= segment.ChunkSize || before > size-size%segment.ChunkSize {
		return false
	}
	if failed := m.failed.Load(); failed != nil && time.Since(*failed) < mirrorRest {
		return false
	}
	chunk := (before - 1) / segment.ChunkSize
	return !exists(x.path(chunk)) && !exists(x.path(chunk-1)) && !x.lost(chunk)
}

// AskMirrors is Search for a log that lacks the entries, or their filters.
func (x *Index) AskMirrors(ctx context.Context, chain *trust.Chain, at checkpoint.Number, r Request) (*history.Page, error) {
	m := x.mirrors.Load()
	if m == nil {
		return nil, errors.New("there are no mirrors to ask")
	}
	r.Before = min(r.Before, at.Size)
	// The tree ends with the chunk where the search begins, so that a mirror which lags can answer too.
	size := min(at.Size, (r.Before+segment.ChunkSize-1)/segment.ChunkSize*segment.ChunkSize)
	root, err := merkle.Root(x.log, size)
	if err != nil {
		return nil, err
	}
	if x.awaitTurn(ctx) != nil {
		return nil, ErrBusy
	}
	defer x.questions.Release(1)
	page, err := m.ask(ctx, question{r, at.Epoch, checkpoint.Tree{Size: size, Root: root}})
	if err != nil {
		m.failed.Store(new(time.Now()))
		return nil, err
	}
	recovery := history.LatestRecovery(chain, at.Epoch)
	page.Checkpoint = at
	page.Entries = slices.DeleteFunc(page.Entries, func(l history.Logged) bool {
		_, givenUp := x.log.Holes().Covering(l.Index)
		return givenUp || r.Subject.Handle != "" && x.isKept(recovery, l.Index)
	})
	for i := 0; i < len(page.Entries) && size < at.Size; i++ {
		l := &page.Entries[i]
		first := l.Index - l.Index%segment.ChunkSize
		above, err := merkle.ProveSubtree(x.log, first, first+segment.ChunkSize, at.Size)
		if err != nil {
			return nil, err
		}
		l.Proof = append(l.Proof[:segment.ChunkLevel], above...)
	}
	return page, x.prove(recovery, page)
}

func (x *Index) awaitTurn(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, mirrorPatience)
	defer cancel()
	return x.questions.Acquire(ctx, 1)
}

func (m *mirrors) ask(ctx context.Context, q question) (page *history.Page, _ error) {
	ctx, cancel := context.WithTimeout(ctx, mirrorPatience)
	defer cancel()
	var pages []*history.Page
	var failures []error
	for answer := range fetch.AtOnce(ctx, m.remotes, q.askOne) {
		if answer.Err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", answer.From.URL, answer.Err))
			continue
		}
		if pages = append(pages, answer.Value); len(pages) < m.quorum {
			continue
		}
		if page = join(pages, m.quorum, q.Limit); page.Next == 0 || len(page.Entries) == q.Limit {
			break
		}
		// The others get a moment more, or a quick mirror that looks at little would keep every page short.
		time.AfterFunc(maxPeriod, cancel)
	}
	if page == nil {
		return nil, fmt.Errorf("%d mirrors searched their logs, and %d must: %w", len(pages), m.quorum, errors.Join(failures...))
	}
	return page, nil
}

func (q question) askOne(ctx context.Context, mirror *archive.Remote) (*history.Page, error) {
	reply, err := mirror.Get(ctx, q.target(), history.MaxBinaryBytes)
	if err != nil {
		return nil, err
	}
	return q.checkAnswer(reply)
}

// join returns all that any of the pages has, as far down as a quorum of them has looked and one page may go.
func join(pages []*history.Page, quorum, limit int) *history.Page {
	slices.SortFunc(pages, func(a, b *history.Page) int { return cmp.Compare(a.Next, b.Next) })
	joined := &history.Page{Entries: []history.Logged{}, Next: pages[quorum-1].Next}
	var found []history.Logged
	for _, p := range pages {
		found = append(found, p.Entries...)
	}
	slices.SortFunc(found, func(a, b history.Logged) int { return cmp.Compare(b.Index, a.Index) })
	size := 0
	for _, l := range slices.CompactFunc(found, func(a, b history.Logged) bool { return a.Index == b.Index }) {
		if l.Index < joined.Next {
			break
		}
		joined.Entries = append(joined.Entries, l)
		if size += len(l.Entry); len(joined.Entries) == limit || size > maxBytes {
			joined.Next = l.Index
		}
	}
	return joined
}
