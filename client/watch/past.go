package watch

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/client/watch/internal/feed"
	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/registry/keyring"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// longRead is how many entries are worth a warning that events wait for them: about a minute's on a slow link.
const longRead = 1 << 20

// A past is the logged changes to one holder's contacts and thresholds, in order. An intruder
// writes the registry's list as it likes, but cannot make these lead to a key of its own.
type past struct {
	steps []keyring.Step
	// imported are the fields that the founding gave the holder.
	imported entry.Fields
	// holdings is nil unless this is the holder's first watch, as isFirst then says, or one from an index.
	holdings *holdingsBeforeWatch
	isFirst  bool
}

func (l listing) newPast(chain *trust.Chain) *past {
	if !l.isFirst() && !l.isIndex() {
		return new(past)
	}
	end := Position{Epoch: l.member.epoch, Next: l.member.next}.start(chain)
	return &past{holdings: newHoldingsBeforeWatch(l.member.filter.Holder, chain, end), isFirst: l.isFirst()}
}

func (p *past) takeImports(id entry.HolderID, items []entry.Imported) {
	for _, item := range items {
		if item.What == entry.ImportHolder && item.Holder == id {
			p.imported = slices.Clone(item.Fields)
		}
	}
	if p.holdings != nil {
		p.holdings.takeImports(items)
	}
}

// take follows any change, in the order of the log.
func (p *past) take(id entry.HolderID, e *filter.Entry, setAside *verdict.Verdict) {
	if bearsOnPast(e.Change.Op) && slices.Contains(e.Change.Parties(), id) {
		p.steps = append(p.steps, stepOf(e, setAside != nil))
	}
	if p.holdings != nil {
		p.holdings.take(e, setAside)
	}
}

func stepOf(e *filter.Entry, setAside bool) keyring.Step {
	return keyring.Step{Index: e.Index, ID: e.Change.ID(), Change: e.Change, Signers: e.Signers(), SetAside: setAside}
}

// Any of a holder's fields can supersede a change to its demand.
func bearsOnPast(op entry.Op) bool { return keyring.BearsOn(op) || op.Code() == entry.CodeSetFields }

// readPasts reads the log once, or a base and the rest, for all the listed holders. Nothing less shows that no removal of a key is left out.
func (s *starter) readPasts(ctx context.Context, chain *trust.Chain) (map[entry.HolderID]*past, error) {
	pasts := map[entry.HolderID]*past{}
	for _, l := range s.listings {
		// Of two watches of one holder, the earlier reports all that the later would.
		id, p := l.member.filter.Holder, l.newPast(chain)
		other := pasts[id]
		if other == nil || p.holdings != nil && (other.holdings == nil || p.holdings.end < other.holdings.end) {
			pasts[id] = p
		}
		pasts[id].isFirst = p.isFirst || other != nil && other.isFirst
	}
	return pasts, s.readLog(ctx, pasts)
}

// readLog fills in pasts up to the client's checkpoint. That can take hours, so it keeps its place through an outage or a new epoch.
func (s *starter) readLog(ctx context.Context, pasts map[entry.HolderID]*past) error {
	ctx, cancel := context.WithCancel(ctx) // which ends the questions to slow mirrors
	defer cancel()
	head, source := s.client.Head(), s.newFeed()
	defer source.Close()
	vouched := usableBases(ctx, source, s.options, head.Tree.Size)
	setAside, err := setAsideOf(ctx, source, pasts)
	if err != nil {
		return err
	}
	if rest := head.Tree.Size - abridge(ctx, source, s.options, vouched, interestsOfPasts(pasts, setAside)); rest > longRead {
		s.options.Trouble(fmt.Errorf("no event is reported until %d entries that no base covers have been read to check the contacts: none is lost meanwhile", rest))
	}
	for next, failures := uint64(1), 0; next < head.Tree.Size; {
		var entries []feed.Entry
		if entries, next, err = source.Read(ctx, sieveOf(pasts), next, head.Tree.Size, head.Verified); err == nil {
			failures = 0
		} else if failures++; s.options.Once && failures >= onceTurns || !sleep.For(ctx, pollEvery) {
			return err
		} else if source.Checkpoints(ctx, turnWait); slices.ContainsFunc(source.Chain().Records(head.Number.Epoch), (*trust.Record).GivesUp) {
			return errors.New("a recovery has since given up entries")
		} else {
			source.WarnIfBlind(fmt.Errorf("the contacts are still to be checked: %w", err))
		}
		for _, e := range entries {
			takeEntry(pasts, e, setAside[e.Index])
		}
	}
	return nil
}

// sieveOf is good for one read, which forgets the numbers that the one before it came upon.
func sieveOf(pasts map[entry.HolderID]*past) filter.Sieve {
	var filters []*filter.Filter
	for id, p := range pasts {
		f := &filter.Filter{Holder: id}
		if p.holdings != nil {
			f.Numbers = p.holdings.numbers
		}
		filters = append(filters, f)
	}
	return filter.NewSieve(filters...)
}

func setAsideOf(ctx context.Context, source *feed.Feed, pasts map[entry.HolderID]*past) (map[uint64]*verdict.Verdict, error) {
	if len(source.Mirrors()) == 0 {
		return nil, errNoMirror
	}
	setAside := map[uint64]*verdict.Verdict{}
	for _, record := range source.Chain().Records(0) {
		if record.Kind != trust.Recovery {
			continue
		}
		for id := range pasts {
			items, err := source.RevisionsOf(record).Naming(ctx, id)
			if err != nil {
				return nil, err
			}
			for _, item := range items {
				setAside[item.Index] = item.Verdict
			}
		}
	}
	return setAside, nil
}

func takeEntry(pasts map[entry.HolderID]*past, e feed.Entry, setAside *verdict.Verdict) {
	if entry.TypeOf(e.Bytes) == entry.TypeImport {
		_, items, _ := entry.ParseImport(e.Bytes) // junk gives nothing
		for id, p := range pasts {
			p.takeImports(id, items)
		}
	}
	read := e.Read()
	switch change := read.Change; {
	case change == nil:
	case filter.Moves(change.Op): // it may take the numbers of a holder that it does not name
		for id, p := range pasts {
			p.take(id, read, setAside)
		}
	case bearsOnPast(change.Op):
		for _, id := range change.Parties() {
			if p := pasts[id]; p != nil {
				p.take(id, read, setAside)
			}
		}
	}
}
