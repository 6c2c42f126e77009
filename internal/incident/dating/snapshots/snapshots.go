// Package snapshots fetches what each witness retains, once, and keeps it in a directory.
// A later run asks a witness only for what it has cosigned since. Package dating does the rest.
package snapshots

import (
	"context"
	"iter"
	"net/http/httptrace"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/trust"
)

const (
	// patience is how long the slow witnesses get, in all, once enough others have answered.
	// If those took longer, the link is slow, and the rest get as long again.
	patience = 20 * time.Second
	// fetchLimit ends the fetch from a witness that drips. What it has given is kept.
	fetchLimit = 3 * time.Minute
	// longAtOnce is how many witnesses are asked for all their rows at once. A thousand would share a narrow link
	// until all ran out of time together. One that sends nothing in firstByteWithin loses its turn, and is still heard.
	longAtOnce, firstByteWithin = 48, 2 * time.Second
)

// A Head is the history that is being dated.
type Head interface {
	Size() uint64
	Contains(size uint64, root checkpoint.Hash) bool
}

// Options say which snapshots to take.
type Options struct {
	Client *cosign.Client
	Chain  *trust.Chain
	// Dir keeps the snapshots. Without one they are held in memory.
	Dir string
	// Head, unless nil, is the history to date. Without one, every row counts that no record has cut off.
	Head Head
	// Up is how many witnesses are known to be up. Only [Set.All] and [Set.Until] wait for more.
	Up int
	// From is the first entry to date. Of an earlier one, the set may know only that it is earlier.
	From uint64
	// Ahead may be nil.
	Ahead *Ahead
}

// A Set is the snapshots of the newest epoch's witnesses. It is safe for concurrent use.
type Set struct {
	Options
	group trust.Group
	load  func()
	turns chan struct{} // at long fetches

	mu        sync.Mutex
	witnesses []*snapshot
	changed   chan struct{} // closed and replaced when a fetch ends
	began     time.Time
	enough    time.Time // when enough were complete, or zero
}

type snapshot struct {
	from  trust.Cosigner
	state state
	marks []dating.Mark
	rows  []clock.Row // unless they are in its file
	first uint64      // the From with which rows were asked for
}

type state int

const (
	unasked state = iota
	asking
	complete
	failed
)

// New returns a set that has read and asked nothing yet.
func New(o Options) *Set {
	s := &Set{Options: o, group: o.Chain.Current().Config.Witnesses, changed: make(chan struct{}), turns: make(chan struct{}, longAtOnce)}
	for _, w := range s.group.Members {
		if !w.Stock { // those retain nothing
			s.witnesses = append(s.witnesses, &snapshot{from: w})
		}
	}
	s.load = sync.OnceFunc(s.loadFiles)
	return s
}

// Since returns a set like s that dates the entries from first on. The two share what is in Dir.
func (s *Set) Since(first uint64) *Set {
	if first == s.From {
		return s
	}
	o := s.Options
	o.From = first
	return New(o)
}

// inHead reports whether a row can date entries of the head.
func (s *Set) inHead(r clock.Row) bool {
	if s.Head == nil {
		return true
	}
	// Escrowed notes form one chain, so a larger one holds the head. The head's own
	// row may be missing, since a witness keeps only the last of each second.
	if e := s.Chain.Current(); e.Escrows() && uint64(r.Epoch) == e.Number && r.Tree.Size > s.Head.Size() {
		return true
	}
	return s.Head.Contains(r.Tree.Size, r.Tree.Root)
}

func (s *Set) loadFiles() {
	var group errgroup.Group
	group.SetLimit(8)
	for _, w := range s.witnesses {
		group.Go(func() error {
			rows, first := s.read(w.from)
			w.marks = dating.Marks(rows, s.inHead)
			if s.Head != nil && first <= s.From && len(rows) > 0 && endOf(rows) >= s.Head.Size() {
				w.state = complete
			}
			return nil
		})
	}
	_ = group.Wait() // none fails
}

func endOf(rows []clock.Row) uint64 {
	if len(rows) == 0 {
		return 0
	}
	return rows[len(rows)-1].Tree.Size
}

// Heard is the snapshots as they stood at one moment.
type Heard struct {
	dating.Book
	// Complete counts the witnesses that have shown all that they retain of the head, Outstanding
	// those that are still waited for, and Retaining all that are not stock.
	Complete, Outstanding, Retaining int
}

// Enough returns once a credible number of honest witnesses must have answered.
func (s *Set) Enough(ctx context.Context) Heard { return s.wait(ctx, atLeast(s.enoughUp()), 0) }

// Most is Enough with a moment's grace for the rest.
func (s *Set) Most(ctx context.Context) Heard {
	return s.wait(ctx, atLeast(s.enoughUp()), cosigners.Grace)
}

// Quorum is Most for a quorum, which the start of a sure period takes.
func (s *Set) Quorum(ctx context.Context) Heard {
	return s.wait(ctx, atLeast(min(s.group.Quorum, s.Up)), cosigners.Grace)
}

// All waits for every witness, since the quickest may be those that were away at the time in question.
func (s *Set) All(ctx context.Context) Heard { return s.Until(ctx, atLeast(len(s.witnesses))) }

// Until is All, but returns as soon as what is heard will do.
func (s *Set) Until(ctx context.Context, willDo func(Heard) bool) Heard {
	return s.wait(ctx, willDo, 0)
}

func atLeast(n int) func(Heard) bool { return func(h Heard) bool { return h.Complete >= n } }

func (s *Set) enoughUp() int { return min(dating.Enough(s.group), s.Up) }

// wait asks the witnesses that it must, and returns a grace after what is heard will do, or when the
// set's patience ends. Calls that it does not wait for go on until ctx ends.
func (s *Set) wait(ctx context.Context, willDo func(Heard) bool, grace time.Duration) Heard {
	s.load()
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.save()
	var wanted time.Time // when what was heard would do
	for {
		s.ask(ctx)
		heard := s.heard()
		if wanted.IsZero() && willDo(heard) {
			wanted = time.Now()
		}
		left := s.patienceLeft()
		if left <= 0 || ctx.Err() != nil {
			heard.Outstanding = 0
		}
		if !wanted.IsZero() {
			left = min(left, time.Until(wanted.Add(grace)))
		}
		// The grace is for those that are known to be up.
		if heard.Outstanding == 0 || left <= 0 || !wanted.IsZero() && s.Up > 0 && heard.Complete >= s.Up {
			return heard
		}
		changed := s.changed
		s.mu.Unlock()
		select {
		case <-changed:
		case <-time.After(left):
		case <-ctx.Done():
		}
		s.mu.Lock()
	}
}

// patienceLeft needs s.mu.
func (s *Set) patienceLeft() time.Duration {
	if s.enough.IsZero() {
		return fetchLimit
	}
	return time.Until(s.enough.Add(max(patience, s.enough.Sub(s.began))))
}

// heard needs s.mu.
func (s *Set) heard() Heard {
	h := Heard{Book: dating.Book{Group: s.group}, Retaining: len(s.witnesses)}
	for _, w := range s.witnesses {
		if len(w.marks) > 0 {
			h.Witnesses = append(h.Witnesses, w.marks)
		}
		if w.state == complete {
			h.Complete++
		} else if w.state != failed {
			h.Outstanding++
		}
	}
	if s.enough.IsZero() && h.Complete >= s.enoughUp() {
		s.enough = time.Now()
	}
	return h
}

// ask starts a fetch from each witness that has had none, or only one that its caller gave up. It needs s.mu.
func (s *Set) ask(ctx context.Context) {
	if s.began.IsZero() {
		s.began = time.Now()
	}
	for _, w := range s.witnesses {
		if w.state == unasked && ctx.Err() == nil {
			w.state = asking
			go s.fetch(ctx, w)
		}
	}
}

func (s *Set) fetch(ctx context.Context, w *snapshot) {
	rows, first := s.read(w.from)
	if endOf(rows) < s.From {
		rows = nil // A file's rows have no gap, or all entries in it would be dated by the row that follows it.
	}
	had := len(rows)
	if had == 0 && s.From == 0 || first > s.From || isDueAfresh(rows) {
		var done func()
		ctx, done = s.takeTurn(ctx)
		defer done()
	}
	limited, cancel := context.WithTimeout(ctx, fetchLimit)
	defer cancel()
	if had == 0 || first > s.From {
		rows, first, had = s.withEarlier(limited, w.from, rows), s.From, 0
	}
	from, fresh := max(s.From, endOf(rows)), isDueAfresh(rows)
	if fresh {
		from = first
	}
	more, err := s.rowsFrom(limited, w.from, from)
	if fresh && err == nil {
		rows, had = nil, 0
	}
	if !fresh || err == nil {
		rows = cosign.ExtendRows(s.Chain, rows, more)
	}
	var marks []dating.Mark
	if len(rows) > had && ctx.Err() == nil {
		marks = dating.Marks(rows, s.inHead)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case ctx.Err() != nil:
		w.state = unasked
	case err != nil:
		w.state = failed
	default:
		w.state = complete
	}
	if marks != nil {
		w.marks, w.rows, w.first = marks, rows, first
	}
	close(s.changed)
	s.changed = make(chan struct{})
}

// takeTurn waits for a turn at a long fetch, or until ctx ends. The calls must be made with the context that it returns.
func (s *Set) takeTurn(ctx context.Context) (_ context.Context, done func()) {
	select {
	case s.turns <- struct{}{}:
	case <-ctx.Done():
		return ctx, func() {}
	}
	done = sync.OnceFunc(func() { <-s.turns })
	silent := time.AfterFunc(firstByteWithin, done)
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { silent.Stop() }}), done
}

// isDueAfresh reports whether a file is to be fetched whole. A monitor adds a row a second for ever, and the witness has thinned those by now.
func isDueAfresh(rows []clock.Row) bool { return len(rows) > cosign.MaxRows/2 }

// withEarlier adds to the rows that were kept from a later From those since s.From. It returns nil if they do not come.
func (s *Set) withEarlier(ctx context.Context, w trust.Cosigner, kept []clock.Row) []clock.Row {
	if len(kept) == 0 {
		return nil
	}
	earlier, err := s.Client.RowsBetween(ctx, w, s.Chain, s.From, kept[0].Tree.Size)
	if err != nil {
		return nil
	}
	kept[0].Adjacent = false // The witness may have lost the row before it since.
	return cosign.ExtendRows(s.Chain, earlier, kept)
}

// Rows yields the rows of each witness that has shown any, with their roots and on every branch.
func (s *Set) Rows() iter.Seq[[]clock.Row] {
	return func(yield func([]clock.Row) bool) {
		for _, w := range s.witnesses {
			s.mu.Lock()
			rows := w.rows
			s.mu.Unlock()
			if rows == nil {
				rows, _ = s.read(w.from)
			}
			if len(rows) > 0 && !yield(rows) {
				return
			}
		}
	}
}

// From is New for a follower, which has no head, and dates only the entries from first on.
func From(client *cosign.Client, chain *trust.Chain, first uint64) *Set {
	return New(Options{Client: client, Chain: chain, From: first, Up: len(chain.Current().Config.Witnesses.Members)})
}
