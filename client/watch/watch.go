package watch

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/client/watch/internal/feed"
	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

const (
	pollEvery = 500 * time.Millisecond
	// A turn waits this long for the mirrors' checkpoints. A running watch takes a late one in its next turn.
	turnWait = 250 * time.Millisecond
	onceWait = 5 * time.Second
	// onceTurns is how many turns may fail before a watch that is to stop at the present gives up.
	onceTurns = 4
	// saveEvery is how often Options.Save is called while there is nothing to report.
	saveEvery = 10 * time.Second
)

var errNoMirror = errors.New("the registry has no mirror to watch through; name a copy of its log")

// ErrBehind matches a warning that the watch has not reached the present. That no longer holds once a watch with Options.Once has succeeded.
var ErrBehind = feed.ErrBehind

// Options adjust a watch.
type Options struct {
	// Mirrors are the URLs to read. The default is the registry's mirrors.
	Mirrors []string
	// From is the first entry to report. Zero means from now on, and each earlier sale or theft of numbers that no recovery has undone.
	From uint64
	// These are the other parts of the Position that From was taken from. Set them all with Resume.
	// Without them, the log shows which numbers the holder had at From, and the registry's list of contacts is checked against it.
	Epoch                                  uint64
	Holder, Stolen, Told, Held, Keys, Sold string
	// Relist takes the registry's word again as the watch starts. Its contacts and
	// thresholds replace the position's, and its numbers are added.
	Relist bool
	// Deprecated: BelieveHistory has no effect. Contacts are checked against a base and the log.
	BelieveHistory bool
	// WholeLog takes nothing from a base that the trustees vouched for. It is off because it costs about 100 bytes for each entry of
	// the log. Turn it on to doubt the trustees, or to prove what a Basis leaves unproven (journal/watch-from-a-base.md).
	WholeLog bool
	// Rests is told, before the events that depend on it, when a holder's past is taken from a base. If it is nil, Trouble hears what is unproven.
	Rests func(Basis)
	// Drop are numbers to watch no longer. Those that the registry lists as the holder's stay.
	Drop []number.Range
	// ReplicasAreSilent says that they have just failed the caller, so a resumed watch does not wait for them as it starts.
	ReplicasAreSilent bool
	// Once stops the watch when it reaches the present. It fails if it cannot
	// show that it has, or cannot learn what a recovery undid.
	Once bool
	TLS  *tls.Config
	// Believes, if set, is shown the contacts that are taken on the registry's word, before any event.
	Believes func(*state.Holder)
	// InForce, if set, is shown a holder's routes, providers, AS sets and reverse delegations, one in each line, when a watch takes the
	// registry's word for its records, as a first one does. No event tells of those that are older than the watch.
	InForce func(holder entry.HolderID, lines []string)
	// Save, if set, is given the positions at the start, soon after events have been reported, and
	// at the end. They are never shortened. If it fails, the watch ends.
	Save func([]Position) error
	// Progress, if set, hears before each read of the log which entry is next, and how many there are.
	Progress func(next, size uint64)
	// Trouble, if set, hears when the epoch is fenced, or the watch is not keeping up,
	// or lacks an answer from the replicas. It goes on trying.
	Trouble func(error)
}

// Resume sets the options that make a watch go on from p.
func (o *Options) Resume(p Position) {
	o.Epoch, o.From, o.Holder, o.Stolen, o.Told, o.Held, o.Keys, o.Sold = p.Epoch, p.Next, p.Holder, p.Stolen, p.Told, p.Held, p.Keys, p.Sold
}

// Run is Follow for a caller that keeps only the entry to resume from.
func Run(ctx context.Context, c *client.Client, holder string, options Options, report func(Event) error) (next uint64, err error) {
	position, err := Follow(ctx, c, holder, options, report)
	return position.Next, err
}

// Follow reports events in log order until ctx ends or report fails, and returns the position
// to resume from. That is just before the first event that report has not taken.
func Follow(ctx context.Context, c *client.Client, holder string, options Options, report func(Event) error) (Position, error) {
	o := &options
	from := Position{o.Epoch, o.From, o.Holder, o.Stolen, o.Told, o.Held, o.Keys, o.Sold}
	positions, err := FollowAll(ctx, c, []Target{{holder, from}}, options, report)
	return positions[0], err
}

// A Target is a holder's handle or id, and where to watch it from. The zero Position is now.
type Target struct {
	Holder string
	From   Position
}

// FollowAll is Follow for many holders, with one reading of the log. It passes
// over the position in options, and returns one for each target.
func FollowAll(ctx context.Context, c *client.Client, targets []Target, options Options, report func(Event) error) (positions []Position, err error) {
	if options.Trouble == nil {
		options.Trouble = func(error) {}
	}
	if options.Believes == nil {
		options.Believes = func(*state.Holder) {}
	}
	if options.Rests == nil {
		trouble := options.Trouble
		options.Rests = func(b Basis) {
			if !b.IsProven() {
				trouble(errors.New(b.String()))
			}
		}
	}
	for _, target := range targets {
		positions = append(positions, target.From)
	}
	start, err := begin(ctx, c, &options, targets)
	if err != nil {
		return positions, err
	}
	if len(start.listings) > 0 {
		positions = start.places()
		if start, err = start.check(ctx, positions, report); err != nil {
			for i, p := range positions {
				var keepErr error
				if positions[i], keepErr = p.shortened(overflowOf(c)); keepErr != nil {
					options.Trouble(keepErr)
				}
			}
			return positions, err
		}
	}
	w := &watcher{options: &options, report: report, feed: start.newFeed(), members: start.members}
	defer w.feed.Close()
	if err = w.save(); err == nil {
		err = w.run(ctx)
		if saveErr := w.save(); saveErr != nil {
			err = saveErr
		}
	}
	for i, m := range w.members {
		var keepErr error
		positions[i], keepErr = m.position().shortened(overflowOf(c))
		if m.byIndex {
			keepErr = cmp.Or(keepErr, overflowOf(c).keepLast(positions[i]))
		}
		if keepErr != nil {
			options.Trouble(keepErr)
		}
	}
	return positions, err
}

// A watcher takes its members through the feed's log.
type watcher struct {
	options *Options
	report  func(Event) error
	feed    *feed.Feed
	members []*member
	// ended is the caller's own failure, which ends the watch.
	ended error
	// saved is when the positions were last saved, or zero if an event has been reported since.
	saved time.Time
}

func (w *watcher) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx) // which ends the questions to slow mirrors
	defer cancel()
	w.abridge(ctx)
	for turn, began := 1, time.Now(); len(w.members) > 0; turn++ {
		if len(w.feed.Mirrors()) == 0 {
			return errNoMirror
		}
		readErr := w.poll(ctx)
		if err := cmp.Or(w.ended, ctx.Err()); err != nil {
			return err
		}
		if w.options.Once {
			if err := cmp.Or(w.feed.CheckPresent(readErr), w.checkWithinLog()); err == nil || turn >= onceTurns {
				return err
			}
		} else if err := w.checkWithinLog(); err != nil && time.Since(began) > 2*feed.QuietAfter && w.feed.CheckPresent(readErr) == nil {
			return err // That checkpoint is later than the watch's start, so no true position is beyond it.
		}
		w.feed.WarnIfBlind(readErr)
		sleep.For(ctx, pollEvery)
	}
	return nil
}

// checkWithinLog fails for a position that is mistyped or another registry's, since all before it would pass unseen.
func (w *watcher) checkWithinLog() error {
	for _, m := range w.members {
		if next, size := max(m.next, m.asked), w.feed.ReachedSize(); next > size {
			return fmt.Errorf("the position is at entry %d, beyond the %d that the mirrors show: check it, or try again if they are behind", next, size)
		}
	}
	return nil
}

// poll reads up to the newest checkpoint that any mirror shows.
func (w *watcher) poll(ctx context.Context) error {
	patience := turnWait
	if w.options.Once {
		patience = onceWait
	}
	required, newestFirst := w.feed.Checkpoints(ctx, patience)
	chain := w.feed.Chain()
	for _, m := range w.members {
		if m.adopt(chain); m.epoch > chain.Current().Number {
			return fmt.Errorf("the position is of epoch %d, which no mirror or replica shows", m.epoch)
		}
	}
	// Going by way of what the client has seen proves that the two are one history.
	if required != nil {
		if err := w.readTo(ctx, required); err != nil {
			return err
		}
	}
	// A mirror may show a checkpoint and withhold its entries, so older ones are tried too.
	var failures []error
	for _, head := range newestFirst {
		if head.Tree.Size < w.first() {
			break
		}
		err := w.readTo(ctx, head)
		if err == nil || w.ended != nil {
			break
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

// first is the earliest entry that any member has yet to pass.
func (w *watcher) first() uint64 {
	return slices.MinFunc(w.members, func(a, b *member) int { return cmp.Compare(a.next, b.next) }).next
}

// readTo takes every member to the end of a checkpoint's tree. No read crosses a recovery, whose verdicts can alter what the sieve must keep.
func (w *watcher) readTo(ctx context.Context, head *trust.Verified) error {
	if err := w.feed.Chain().Current().CheckRules(); err != nil {
		return err
	}
	line, size := timelineOf(w.feed.Chain()), head.Tree.Size
	tell := func(e Event) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := w.feed.Remember(ctx, head); err != nil {
			return err
		}
		w.ended, w.saved = w.report(e), time.Time{}
		return w.ended
	}
	var forgotten error // which leaves older drafts marked, since nothing may keep the watch from new entries
	recall := func(m *member, from uint64) {
		if forgotten != nil {
			return
		}
		if forgotten = w.recall(ctx, line, head, from, m.filter.Writes.From); forgotten != nil && ctx.Err() == nil {
			w.options.Trouble(fmt.Errorf("a change that was drafted at entry %d is marked, since the log was not read to see whether it is there twice: %w", from, forgotten))
		}
	}
	for first := min(w.first(), size); ; {
		var filters []*filter.Filter
		for _, m := range w.members {
			if due := line.recoveriesAt(first); len(due) > 0 && m.next == first && first < size {
				if err := m.takeRecoveries(ctx, w.feed, first, due, tell); err != nil {
					return err
				}
			}
			filters = append(filters, m.filter)
		}
		if w.options.Progress != nil {
			w.options.Progress(first, size)
		}
		end := min(size, line.recoveryAfter(first))
		entries, next, err := w.feed.Read(ctx, filter.NewSieve(filters...), first, end, head)
		if err != nil {
			return err
		}
		for e := range feed.ReadAll(entries) {
			epochs := line.epochsAt(e.Index)
			for _, m := range w.members {
				if err := m.take(epochs, e, recall, tell); err != nil {
					return err
				}
			}
		}
		first = min(next, end) // a hole may reach past the end
		for _, m := range w.members {
			m.next = max(m.next, first)
		}
		if time.Since(w.saved) > saveEvery {
			if w.ended = w.save(); w.ended != nil {
				return w.ended
			}
		}
		if first == size {
			w.feed.Reached(head)
			return nil
		}
	}
}

func (w *watcher) save() error {
	if w.saved = time.Now(); w.options.Save == nil {
		return nil
	}
	var positions []Position
	for _, m := range w.members {
		positions = append(positions, m.position())
	}
	return w.options.Save(positions)
}
