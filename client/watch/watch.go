// Package watch tells a holder of every logged change that concerns it.
//
// An intruder on the replicas can get a forged change cosigned, but only once
// the mirrors hold it. So a member who reads every entry from a mirror, and
// hashes them all into a fully cosigned checkpoint, cannot be kept from seeing
// it. Watching judges nothing: it shows who signed, and the member knows whether
// that was them.
package watch

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/archive/tiles"
	"meridian.example/cadastre/internal/direct"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

const (
	pollEvery = 500 * time.Millisecond
	// quietAfter is how long a watch may go without a fresh checkpoint before
	// it says so. Silence must not pass for safety.
	quietAfter = 30 * time.Second
	// onceTurns is how many turns may fail before a watch that is to stop at the present gives up.
	onceTurns = 4
)

// Options adjust a watch.
type Options struct {
	// Mirrors are the URLs to read. The default is the registry's mirrors.
	Mirrors []string
	// From is the first entry to report. Zero means from now on.
	From uint64
	// Epoch is that of the Position that From was taken from. Without it, entries
	// are reported again wherever From may lie on a branch that was given up.
	Epoch uint64
	// Holder is that of the same Position. Without it, an intruder who moves
	// a handle to another holder turns a watch of that handle away.
	Holder string
	// Stolen is that of the same Position. Without it, numbers that were stolen before From are not followed.
	Stolen string
	// Told is that of the same Position. Without it, a ruling that reaches back before an earlier recovery repeats that one's revisions.
	Told string
	// Held is that of the same Position. Without it, a forgery that takes numbers and does not name the holder is missed.
	Held string
	// Keys is that of the same Position. Without it, the whole log may have to be read for who its contacts were.
	Keys string
	// Sold is that of the same Position. Without it, an intruder can hide that a recovery undid a sale, or that one has ended.
	Sold string
	// Once stops the watch when it reaches the present. It fails if it cannot
	// show that it has, or cannot learn what a recovery undid.
	Once bool
	TLS  *tls.Config
	// Trouble, if set, hears when the epoch is fenced, or the watch is not keeping up,
	// or lacks an answer from the replicas. It goes on trying.
	Trouble func(error)
}

// Resume sets the options that make a watch go on from p.
func (o *Options) Resume(p Position) {
	o.Epoch, o.From, o.Holder, o.Stolen, o.Told, o.Held, o.Keys, o.Sold = p.Epoch, p.Next, p.Holder, p.Stolen, p.Told, p.Held, p.Keys, p.Sold
}

func (o *Options) position() Position {
	return Position{o.Epoch, o.From, o.Holder, o.Stolen, o.Told, o.Held, o.Keys, o.Sold}
}

type watcher struct {
	reader
	client  *client.Client
	options Options
	heads   heads
	// quickest is the mirror that supplied the last entries.
	quickest string
	// cosigned is the time of the freshest checkpoint that has been read up to, and renewed when
	// the watch got it. complained is when the watch last said that it is old.
	cosigned, renewed, complained time.Time
	// recoveries are those that are known, and yet to be reported.
	recoveries []Event
	// fenced is the last epoch whose fence the watch has warned of.
	fenced uint64

	contacts *contacts
	holdings *holdings
	rivals   rivals
	earlier  earlier
	listing  listing
	reported reported
	told     told
	// missingHeld is the digest of the numbers that the position had, until the watch has them all or has said that it lacks some.
	missingHeld string
}

// Run is Follow for a caller that keeps only the entry to resume from.
func Run(ctx context.Context, c *client.Client, holder string, options Options, report func(Event) error) (next uint64, err error) {
	position, err := Follow(ctx, c, holder, options, report)
	return position.Next, err
}

// Follow reports events in log order until ctx ends or report fails, and returns
// the position to resume from. Events come from the mirrors. The replicas are asked
// only for the holder's numbers, and for what a recovery made of a change.
func Follow(ctx context.Context, c *client.Client, holder string, options Options, report func(Event) error) (Position, error) {
	if options.Trouble == nil {
		options.Trouble = func(error) {}
	}
	w, err := newWatcher(ctx, c, holder, options)
	if err != nil {
		return options.position(), err
	}
	defer w.http.CloseIdleConnections()
	ctx, cancel := context.WithCancel(ctx) // which ends the questions to slow mirrors
	defer cancel()
	for turn := 1; ; turn++ {
		if len(w.mirrors()) == 0 {
			return w.at(w.next), errors.New("the registry has no mirror to watch through; name a copy of its log")
		}
		epoch, next := w.chain.Current().Number, w.next
		fresh, readErr := w.poll(ctx)
		w.warnOfFence()
		fresh = w.inOrder(fresh)
		events := w.annotate(ctx, fresh)
		if len(events) < len(fresh) { // it was stopped, so the next watch takes this turn again
			if turn == 1 && options.From > 0 {
				return options.position(), ctx.Err()
			}
			p := w.at(next)
			p.Epoch = epoch
			return p, ctx.Err()
		}
		for _, event := range events {
			if err := report(event); err != nil {
				return w.at(min(event.Index, w.next)), err
			}
			w.told.note(event)
		}
		heldErr := w.checkHeld()
		if heldErr != nil && options.Once {
			return options.position(), heldErr
		}
		if heldErr != nil {
			options.Trouble(heldErr)
		}
		revised, reviseErr := w.revise(ctx)
		for _, event := range revised {
			if err := report(event); err != nil {
				return w.at(w.next), err
			}
			w.told.note(event)
		}
		if reviseErr == nil {
			w.reported.owed = nil
		}
		w.warnOfUnreturned()
		if ctx.Err() != nil {
			return w.at(w.next), ctx.Err()
		}
		if options.Once {
			w.settleDoubts(ctx)
			err := errors.Join(w.checkPresent(readErr), reviseErr)
			if err == nil && !w.listing.isAhead(w.next) || turn >= onceTurns {
				return w.at(w.next), err
			}
		}
		w.warnIfBlind(readErr)
		sleep.For(ctx, pollEvery)
	}
}

func newWatcher(ctx context.Context, c *client.Client, name string, options Options) (*watcher, error) {
	carried, err := options.position().lists(overflowOf(c))
	if err != nil {
		return nil, err
	}
	if carried.missingTold {
		options.Trouble(fmt.Errorf("the list of verdicts that the position names is not in %s, so a later ruling may have old ones printed again", overflowOf(c).dir))
	}
	if carried.missingSold {
		options.Trouble(fmt.Errorf("the list of sales that the position names is not in %s, so the replicas could hide what became of an old one", overflowOf(c).dir))
	}
	holder, err := findHolder(ctx, c, name, options)
	if err != nil {
		return nil, err
	}
	var now *client.Answer
	if options.From == 0 { // it starts just where the list of contacts was true
		now, err = c.LookupAll(ctx, state.Query{Kind: state.QueryHolder, Holder: holder.ID})
		if err != nil {
			return nil, err
		}
		holder = cmp.Or(now.Holder, holder)
	}
	listed, err := listHoldings(ctx, c, holder.ID)
	if err != nil {
		return nil, err
	}
	numbers := number.Union(slices.Concat(numbersOf(listed.Holdings), carried.stolen)...)
	head := c.Head()
	w := &watcher{
		reader: reader{
			http:    direct.New(direct.Options{TLS: options.TLS, IdlePerHost: tiles.Parallel}),
			subject: &subject{id: holder.ID, numbers: number.Union(slices.Concat(numbers, carried.held)...)},
			chain:   c.Chain().UpTo(head.Number.Epoch), target: head.Tree, next: head.Tree.Size,
		},
		client: c, options: options, told: carried.told, missingHeld: carried.missingHeld,
		heads: newHeads(), cosigned: head.Time, renewed: time.Now(), complained: time.Now(),
	}
	if options.From > 0 {
		from := Position{Epoch: options.Epoch, Next: options.From}
		w.next = min(from.start(w.chain), w.next)
		w.recoveries = from.recoveries(w.chain.Records(1), w.next)
		w.reported.before = w.next
	} else if now.Head.Number.Epoch == head.Number.Epoch {
		w.next = min(now.Head.Tree.Size, w.next)
	}
	if options.Holder == "" && options.Keys == "" {
		options.Keys = overflowOf(c).lastKeys(holder.ID, w.chain, options.From)
	}
	if w.next != options.From { // the keys are those of another entry
		options.Keys = ""
	}
	w.contacts = newContacts(c, holder, w.next, options.From > 0, options.Keys)
	w.holdings = newHoldings(holder.ID, numbers, head.Tree.Size)
	w.earlier = earlier{first: w.next}
	w.listing = listing{answer: listed, first: w.next}
	w.holdings.stolen, w.holdings.carried = carried.stolen, carried.held
	w.carrySales(carried.sold)
	w.warnOfFence()
	return w, nil
}

// findHolder returns whom to watch. A handle can be moved, so a resumed watch stays with
// the holder of its position, even one whose enrolment a recovery has undone.
func findHolder(ctx context.Context, c *client.Client, name string, options Options) (*state.Holder, error) {
	if options.Holder == "" {
		return c.Holder(ctx, name)
	}
	was, err := state.ParseQuery("holder:" + options.Holder)
	if err != nil || was.Handle != "" {
		return nil, fmt.Errorf("the position's holder %.80q is not a holder's id: give the position as the last watch printed it", options.Holder)
	}
	asked, err := state.ParseQuery("holder:" + strings.TrimPrefix(name, "holder:"))
	if err != nil {
		return nil, err
	}
	answer, err := c.LookupAll(ctx, asked)
	switch {
	case err != nil:
		return nil, err
	case answer.Holder != nil && answer.Holder.ID == was.Holder:
		return answer.Holder, nil
	case answer.Holder != nil || asked.Handle == "" && asked.Holder != was.Holder:
		return nil, fmt.Errorf("the position is that of holder %s, and %q names another: if the handle was yours, it has been moved, "+
			"so watch that id from the same position to see how", was.Holder, name)
	}
	options.Trouble(fmt.Errorf("%q names no one holder any more, so the watch stays with holder %s", name, was.Holder))
	answer, err = c.LookupAll(ctx, was)
	if err != nil {
		return nil, err
	}
	if answer.Holder == nil {
		return &state.Holder{ID: was.Holder}, nil
	}
	return answer.Holder, nil
}

// at is the position of an entry. It never passes a recovery whose revisions or list of numbers
// are owed, nor a transfer that may be either a sale or a theft.
func (w *watcher) at(next uint64) Position {
	if owed := w.reported.owed; owed != nil {
		next = min(next, owed.since)
	}
	if owed := w.listing.owed; owed != nil {
		next = min(next, owed.Head.Size)
	}
	if i := slices.IndexFunc(w.holdings.transfers, w.holdings.inDoubt); i >= 0 {
		next = min(next, w.holdings.transfers[i].Index)
	}
	if w.missingHeld != "" { // the next watch must check it
		return w.options.position()
	}
	keys, keysErr := w.contacts.keys(overflowOf(w.client), next)
	p := Position{Epoch: w.chain.Current().Number, Next: next, Holder: w.subject.id.String(), Keys: keys}
	p, soldErr := p.withSold(overflowOf(w.client), w.soldBefore(next))
	p, listsErr := p.withLists(overflowOf(w.client), w.holdings.stolenBefore(next), w.holdings.heldBefore(next), w.told)
	if w.options.Holder == "" { // the caller may keep the index alone
		keysErr = cmp.Or(keysErr, overflowOf(w.client).keepLastKeys(p))
	}
	if err := cmp.Or(keysErr, soldErr, listsErr); err != nil {
		w.options.Trouble(err)
	}
	return p
}

// checkHeld fails if the position's numbers are not all at hand, unless the registry's list leads back to just those.
func (w *watcher) checkHeld() error {
	if w.missingHeld == "" || w.next < w.holdings.heldAt {
		return nil
	}
	digest := w.missingHeld
	w.missingHeld = ""
	if digestOf(formatRanges(number.Union(slices.Concat(w.holdings.atStart, w.holdings.carried)...))) == digest {
		return nil
	}
	return fmt.Errorf("a theft may have been missed: the registry's list does not lead back to the numbers that the holder had at the position, "+
		"and their list is not in %s: copy the file %s there from the last watch's memory, or check the holdings yourself and take #%[2]s out of the position",
		overflowOf(w.client).dir, digest)
}

// inOrder puts among events the recoveries that the watch has passed.
func (w *watcher) inOrder(events []Event) []Event {
	for len(w.recoveries) > 0 && w.recoveries[0].Index < w.next {
		events = append(events, w.recoveries[0])
		w.recoveries = w.recoveries[1:]
	}
	slices.SortStableFunc(events, byIndex)
	return events
}

// poll reads up to the target, and then up to the newest checkpoint that any
// mirror shows. Going by way of the target proves that they are one history.
func (w *watcher) poll(ctx context.Context) (events []Event, err error) {
	newestFirst := w.learnHeads(ctx)
	w.regain(ctx)
	events, err = w.readQuickest(ctx, w.target)
	if err != nil {
		return nil, err
	}
	// A mirror may show a checkpoint and withhold its entries, so older ones are tried too.
	var failures []error
	for i, head := range newestFirst {
		if head.Tree.Size < w.next || i > 0 && head.Tree == newestFirst[i-1].Tree {
			continue
		}
		more, err := w.readQuickest(ctx, head.Tree)
		if err != nil {
			failures = append(failures, err)
			continue
		}
		if head.Time.After(w.cosigned) {
			w.cosigned, w.renewed = head.Time, time.Now()
		}
		events = append(events, more...)
		break
	}
	return events, errors.Join(failures...)
}

// follow moves to a later epoch, of which head is a checkpoint.
func (w *watcher) follow(chain *trust.Chain, head *trust.Verified) {
	records := chain.Records(w.chain.Current().Number)
	for _, record := range records {
		if record.GivesUp() { // perhaps the branch read so far
			w.next = min(w.next, record.Head.Size)
			w.listing.first = min(w.listing.first, w.next)
			w.edge = nil
			w.target = head.Tree
		}
	}
	w.chain = chain
	w.takeBackSales()
	resumed := Position{Epoch: w.options.Epoch, Next: w.options.From}
	w.recoveries = append(w.recoveries, resumed.recoveries(records, 0)...)
}

// age is at least how long the watch has had its checkpoint, which holds even if this machine's clock is behind.
func (w *watcher) age() time.Duration { return max(time.Since(w.cosigned), time.Since(w.renewed)) }

func (w *watcher) stale() bool { return w.age() > quietAfter }

// blind says why a change may have been saved that the watch has not seen.
func (w *watcher) blind(cause error) error {
	return errors.Join(fmt.Errorf("no entry from %d on has been seen; the newest checkpoint is %s old by this machine's clock",
		w.next, w.age().Round(time.Second)), cause, w.heads.failures())
}

// checkPresent fails unless the last poll, which returned readErr, reached the present.
func (w *watcher) checkPresent(readErr error) error {
	// A fenced epoch has no fresh checkpoints, and the watch has warned of the fence.
	fenced := w.fenced == w.chain.Current().Number
	if readErr != nil || w.stale() && !fenced {
		return w.blind(readErr)
	}
	if ahead := time.Until(w.cosigned); ahead > quietAfter {
		return fmt.Errorf("the newest checkpoint is dated %s ahead of this machine's clock, so its age is not known: put the clock right", ahead.Round(time.Second))
	}
	return nil
}

// warnOfFence tells once of each fence. The client learns of one when checkpoints stop, and the replicas are asked.
func (w *watcher) warnOfFence() {
	if order := w.client.Fence(); order != nil && order.Epoch > w.fenced {
		w.fenced = order.Epoch
		w.options.Trouble(errors.New(order.Warning()))
	}
}

func (w *watcher) warnIfBlind(cause error) {
	if time.Since(w.complained) > quietAfter && (w.next < w.target.Size || w.stale()) {
		w.complained = time.Now()
		w.options.Trouble(w.blind(cause))
	}
}
