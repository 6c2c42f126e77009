package watch

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
)

// The whole log can take hours to read, and no alarm may wait for that. So while the listed contacts are checked, an interim
// watch reports on the replicas' word. The true watch then begins at the same places, and leaves out what was told alike.

const (
	// interimAfter is how long the check may take by itself.
	interimAfter = 2 * time.Second
	// longLog is the size from which a watch that is to stop at the present has an interim too.
	longLog = 1 << 22
	// recheckAfter is the pause before a check that has failed begins again.
	recheckAfter = 5 * time.Second
)

// A beginning is the members of a watch. Those that its starter lists have no contacts yet.
type beginning struct {
	starter
	members []*member
}

func begin(ctx context.Context, c *client.Client, options *Options, targets []Target) (*beginning, error) {
	b := &beginning{starter: starter{client: c, options: options, historyPatience: historyPatience, abridging: new(abridging)}}
	for _, target := range targets {
		m, err := b.start(ctx, target)
		if err != nil {
			return nil, err
		}
		b.members = append(b.members, m)
	}
	return b, nil
}

// places returns positions from which a later run misses nothing, and checks the same contacts.
func (b *beginning) places() (places []Position) {
	for _, m := range b.members {
		places = append(places, m.position())
	}
	for _, l := range b.listings {
		if place := &places[slices.Index(b.members, l.member)]; l.known != &l.member.filter.Contacts {
			if place.Keys = ""; l.from.Next > 0 {
				place.Keys = l.from.Keys
			}
		}
	}
	return places
}

// cloneWith returns a copy that can be settled and moved on by itself.
func (b *beginning) cloneWith(options *Options) *beginning {
	clone := &beginning{starter: b.starter}
	clone.options, clone.listings = options, slices.Clone(b.listings)
	for _, m := range b.members {
		copied := *m
		copied.filter, clone.members = m.filter.Clone(), append(clone.members, &copied)
	}
	for i, l := range b.listings {
		clone.listings[i].member = clone.members[slices.Index(b.members, l.member)]
	}
	return clone
}

// An interim reports events while the contacts are checked.
type interim struct {
	options *Options
	deliver func(Event) error
	// calling keeps the caller's functions from running at once.
	calling sync.Mutex
	// told has the digests of the events that the true watch need not repeat.
	told map[[sha256.Size]byte]bool
}

// newInterim puts its lock on the functions in options that the check or the interim calls.
func newInterim(options *Options, deliver func(Event) error) *interim {
	in := &interim{options: options, deliver: deliver, told: map[[sha256.Size]byte]bool{}}
	options.Trouble, options.Believes = locked(&in.calling, options.Trouble), locked(&in.calling, options.Believes)
	options.Rests = locked(&in.calling, options.Rests)
	return in
}

func locked[T any](lock *sync.Mutex, f func(T)) func(T) {
	return func(v T) {
		lock.Lock()
		defer lock.Unlock()
		f(v)
	}
}

func digestOfEvent(e Event) [sha256.Size]byte {
	return sha256.Sum256(fmt.Append(nil, e.Holder, e.ID, e))
}

// report is for the true watch.
func (in *interim) report(e Event) error {
	if len(in.told) > 0 && in.told[digestOfEvent(e)] {
		return nil
	}
	return in.deliver(e)
}

// cover returns the members with their contacts checked, and reports events until then, and earlier losses. It first saves their places.
func (in *interim) cover(ctx context.Context, b *beginning, places []Position) (*beginning, error) {
	if save := in.options.Save; save != nil {
		if err := save(places); err != nil {
			return nil, err
		}
	}
	unsaved := *in.options
	unsaved.Save, unsaved.Once = nil, false
	early := b.cloneWith(&unsaved)

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	meanwhile, checked := context.WithCancel(ctx)
	var check sync.WaitGroup
	var err error
	check.Go(func() {
		defer checked()
		b, err = in.check(ctx, b, places)
	})
	if in.isWanted(meanwhile, early) {
		if failure := in.watch(meanwhile, early); failure != nil {
			stop()
			check.Wait()
			return nil, failure
		}
	}
	if check.Wait(); err != nil {
		return nil, fmt.Errorf("checking the registry's list of contacts against the log: %w", err)
	}
	return b, b.reportEarlierLosses(in.report)
}

// isWanted waits to see whether the check is long. While a base is read, the interim would only fetch the same histories a second time.
func (in *interim) isWanted(ctx context.Context, b *beginning) bool {
	for began, atBase := time.Now(), true; atBase && time.Since(began) < b.historyPatience; {
		atBase = b.abridging.underWay.Load()
		if !sleep.For(ctx, interimAfter) {
			return false
		}
		atBase = atBase || b.abridging.underWay.Load()
	}
	return !in.options.Once || b.size()-b.abridging.spared.Load() > longLog
}

// check settles the members. After a failure it begins again from their places, since a recovery may have changed the lists.
func (in *interim) check(ctx context.Context, b *beginning, places []Position) (*beginning, error) {
	var targets []Target
	for _, p := range places {
		targets = append(targets, Target{p.Holder, p})
	}
	c := b.client
	for err := error(nil); ; b, err = begin(ctx, c, in.options, targets) {
		if err == nil {
			var pasts map[entry.HolderID]*past
			chain := c.Chain() // the interim may move it on
			if pasts, err = b.readPasts(ctx, chain); err == nil {
				b.settle(pasts, chain)
				return b, nil
			}
		}
		if ctx.Err() != nil || errors.Is(err, errNoMirror) || in.options.Once {
			return nil, errors.Join(ctx.Err(), err)
		}
		in.options.Trouble(fmt.Errorf("the check of the contacts begins again: %w", err))
		sleep.For(ctx, recheckAfter)
	}
}

// watch reports until ctx ends, which is no failure. A holder whose history is not to be had gets the registry's list.
func (in *interim) watch(ctx context.Context, b *beginning) error {
	in.options.Trouble(fmt.Errorf("%d of the log's entries are being read to check the contacts: until that ends, events are marked on the replicas' word", b.size()-b.abridging.spared.Load()))
	pasts, chain := map[entry.HolderID]*past{}, b.client.Chain()
	asking, cancel := context.WithTimeout(ctx, b.historyPatience) // for them all, since every alarm waits
	defer cancel()
	for _, l := range b.listings {
		pasts[l.holder.ID], _ = b.readHistory(asking, l.holder.ID, chain)
	}
	if ctx.Err() != nil {
		return nil
	}
	b.settle(pasts, b.client.Chain())
	var failure error
	w := &watcher{options: b.options, feed: b.newFeed(), members: b.members, report: func(e Event) error {
		in.calling.Lock()
		defer in.calling.Unlock()
		if failure = in.deliver(e); failure == nil {
			in.told[digestOfEvent(e)] = true
		}
		return failure
	}}
	defer w.feed.Close()
	if err := b.reportEarlierLosses(w.report); err != nil {
		return err
	}
	if err := w.run(ctx); failure != nil || ctx.Err() == nil {
		return err
	}
	return nil
}
