package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/archive/tiles"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

const (
	// slowAfter is how long a mirror reads alone before the next one starts beside it.
	slowAfter = time.Second
	// A turn waits this long for the mirrors' checkpoints. A running watch takes a late one in its next turn.
	turnWait = 250 * time.Millisecond
	onceWait = 5 * time.Second
	// askReplicasAfter is the age of a checkpoint at which the mirrors may be those of a closed epoch.
	askReplicasAfter = 5 * time.Second
	// theReplicas stands in for a mirror's URL where the client was asked.
	theReplicas = "the replicas"
)

// An offer is a source's newest checkpoint, with the chain that ends at its epoch.
type offer struct {
	source string
	chain  *trust.Chain
	head   *trust.Verified
	err    error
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
	if h.asking[source] {
		return
	}
	h.asking[source] = true
	go func() {
		chain, head, err := fetch()
		select {
		case h.answers <- offer{source, chain, head, err}:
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

func (w *watcher) mirrors() (urls []string) {
	for _, url := range w.options.Mirrors {
		urls = append(urls, strings.TrimSuffix(url, "/"))
	}
	if len(urls) > 0 {
		return urls
	}
	for _, mirror := range w.chain.Current().Config.Mirrors.Members {
		if mirror.URL != "" {
			urls = append(urls, strings.TrimSuffix(mirror.URL, "/"))
		}
	}
	return urls
}

func (w *watcher) askForHeads(ctx context.Context) {
	chain, http, c := w.chain, w.http, w.client
	for _, mirror := range w.mirrors() {
		w.heads.ask(ctx, mirror, func() (*trust.Chain, *trust.Verified, error) { return fetchCheckpoint(ctx, http, chain, mirror) })
	}
	if w.age() < askReplicasAfter {
		return
	}
	// A retired mirror never shows the epoch that retired it. The client asks the witnesses too.
	holder, cosigned := w.subject.id, w.cosigned
	w.heads.ask(ctx, theReplicas, func() (*trust.Chain, *trust.Verified, error) {
		head, err := c.Refresh(ctx)
		if err != nil {
			return nil, nil, err
		}
		if !head.Time.After(cosigned) && c.Fence() == nil {
			// Only a lookup's answer tells of a fence. If it fails, the next turn asks again.
			_, _ = c.Lookup(ctx, state.Query{Kind: state.QueryHolder, Holder: holder, Limit: 1})
		}
		return c.Chain().UpTo(head.Number.Epoch), head.Verified, nil
	})
}

// learnHeads follows the newest epoch that any source shows, and returns its checkpoints, newest first.
func (w *watcher) learnHeads(ctx context.Context) (newestFirst []*trust.Verified) {
	patience := turnWait
	if w.options.Once {
		patience = onceWait
	}
	for moved := true; moved; { // the new epoch's mirrors have yet to be asked
		w.askForHeads(ctx)
		w.heads.await(ctx, patience)
		moved = false
		for _, o := range w.heads.latest {
			if w.isLater(o) {
				w.follow(o.chain, o.head)
				moved = true
			}
		}
	}
	for _, o := range w.heads.latest {
		if o.err == nil && o.head.Number.Epoch == w.chain.Current().Number {
			newestFirst = append(newestFirst, o.head)
		}
	}
	slices.SortFunc(newestFirst, func(a, b *trust.Verified) int {
		return cmp.Or(cmp.Compare(b.Tree.Size, a.Tree.Size), b.Time.Compare(a.Time))
	})
	return newestFirst
}

func (w *watcher) isLater(o offer) bool {
	return o.err == nil && o.chain.Current().Number > w.chain.Current().Number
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
	known := chain.Current().Number
	if trust.NumberOf(signed.Checkpoint).Epoch <= known {
		return chain.Follow(signed)
	}
	records, err := tiles.NewClient(ctx, mirror, http).Get(fmt.Sprintf("epochs?after=%d", known), trust.MaxFileBytes)
	if err != nil {
		return nil, nil, err
	}
	bundle, err := trust.ParseBundle(records)
	if err != nil {
		return nil, nil, err
	}
	return chain.Follow(signed, bundle.Records...)
}

// A reading is what came of reading up to a tree through one mirror.
type reading struct {
	mirror string
	reader reader
	events []Event
	err    error
}

// readQuickest reads up to tree through whichever mirror gets there first.
func (w *watcher) readQuickest(ctx context.Context, tree checkpoint.Tree) ([]Event, error) {
	if w.reached(tree) {
		return nil, nil
	}
	r, err := w.race(ctx, w.reader, tree.Size, func(ctx context.Context, r *reader, mirror string) ([]Event, error) {
		return r.read(ctx, mirror, tree)
	})
	if err != nil {
		return nil, err
	}
	w.reader = r.reader
	return r.events, nil
}

// race has copies of a reader read up to an entry, and returns the first that succeeds. A slow
// mirror is left running, since it may be the only one that has the entries. Meanwhile those that
// failed are tried again, since they may only have been behind.
func (w *watcher) race(ctx context.Context, from reader, end uint64, read func(context.Context, *reader, string) ([]Event, error)) (*reading, error) {
	reads, cancel := context.WithCancel(ctx)
	defer cancel()
	idle := w.mirrors()
	if i := slices.Index(idle, w.quickest); i > 0 {
		idle[0], idle[i] = idle[i], idle[0]
	}
	mirrors := len(idle)
	results := make(chan reading, mirrors)
	startNext := func() {
		r := reading{mirror: idle[0], reader: from}
		idle = idle[1:]
		go func() {
			r.events, r.err = read(reads, &r.reader, r.mirror)
			results <- r
		}()
	}
	startNext()
	var failures []error
	for slow := time.Tick(slowAfter); ; {
		select {
		case r := <-results:
			if r.err == nil {
				w.quickest = r.mirror
				return &r, nil
			}
			idle = append(idle, r.mirror)
			failures = append(failures[max(0, len(failures)+1-mirrors):], fmt.Errorf("mirror %s: %w", r.mirror, r.err))
			if len(failures) < mirrors {
				startNext()
			} else if len(idle) == mirrors {
				return nil, errors.Join(failures...)
			}
		case <-slow:
			if len(idle) > 0 {
				startNext()
			}
			w.warnIfBlind(errors.Join(append(failures, fmt.Errorf("no mirror has yet supplied the entries up to %d", end))...))
			w.askForHeads(ctx)
		case o := <-w.heads.answers:
			w.heads.take(o)
			if w.isLater(o) {
				return nil, errors.New("a later epoch has opened, which may have given these entries up")
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
