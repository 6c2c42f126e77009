package watch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
)

// recheckAfter is the pause before a check that has failed begins again.
const recheckAfter = 5 * time.Second

// A beginning is the members of a watch. Those that its starter lists have no contacts yet.
type beginning struct {
	starter
	members []*member
}

func begin(ctx context.Context, c *client.Client, options *Options, targets []Target) (*beginning, error) {
	b := &beginning{starter: starter{client: c, options: options, unanswered: options.ReplicasAreSilent}}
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

// check returns the members with their contacts checked, and reports earlier losses. It first saves their places.
// After a failure it begins again from those, since a recovery may have changed the lists.
func (b *beginning) check(ctx context.Context, places []Position, report func(Event) error) (*beginning, error) {
	c, options := b.client, b.options
	if options.Save != nil {
		if err := options.Save(places); err != nil {
			return nil, err
		}
	}
	var targets []Target
	for _, p := range places {
		targets = append(targets, Target{p.Holder, p})
	}
	for err := error(nil); ; b, err = begin(ctx, c, options, targets) {
		if err == nil {
			var pasts map[entry.HolderID]*past
			chain := c.Chain() // a long read may move it on
			if pasts, err = b.readPasts(ctx, chain); err == nil {
				b.settle(pasts, chain)
				return b, b.reportEarlierLosses(report)
			}
		}
		if ctx.Err() != nil || errors.Is(err, errNoMirror) || options.Once {
			return nil, fmt.Errorf("checking the registry's list of contacts against the log: %w", errors.Join(ctx.Err(), err))
		}
		options.Trouble(fmt.Errorf("the check of the contacts begins again: %w", err))
		sleep.For(ctx, recheckAfter)
	}
}
