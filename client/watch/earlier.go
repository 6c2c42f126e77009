package watch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/keyring"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A replica can leave entries out of a history. So where the holder's past decides whether a change is
// flagged, the watch reads that past from the mirrors, backwards from its start and only as far as it must.

// longestPiece is the most entries that are read back before they are proven and kept.
const longestPiece = 16 * segment.ChunkSize

// earlier is what the log has from entry first up to the watch's start.
type earlier struct {
	first uint64
	// found are the holder's transfers, withdrawals and changes to contacts, in order. They have standings only where those were needed.
	found []Event
	// piece is the size of the last read. Those start small, and again after one has failed.
	piece uint64
	// salesFrom is an entry from which on a recovery may have undone sales, until those have been looked at.
	salesFrom *uint64
}

func bearsOnLater(op entry.Op) bool {
	return keyring.BearsOn(op) || op.Code() == entry.CodeTransfer || op.Code() == entry.CodeWithdraw
}

// since returns those found from an entry on.
func (l *earlier) since(index uint64) []Event {
	i, _ := slices.BinarySearchFunc(l.found, Event{Index: index}, byIndex)
	return l.found[i:]
}

// readBack reads at least down to an entry. After a failure it goes on where it stopped.
func (w *watcher) readBack(ctx context.Context, least uint64) error {
	l := &w.earlier
	for told := time.Now(); l.first > least; {
		if err := ctx.Err(); err != nil {
			return err
		}
		if time.Since(told) > quietAfter {
			told = time.Now()
			w.options.Trouble(fmt.Errorf("new changes wait while the log is read for the holder's past: %d entries are left", l.first-least))
		}
		end, tree := l.first, w.target
		if end > tree.Size {
			return errors.New("a recovery has given up the entries before the watch's start")
		}
		l.piece = min(max(4*l.piece, segment.TileSize), longestPiece)
		// Pieces are aligned, so that the long ones are whole chunks.
		from := reader{http: w.http, subject: &subject{id: w.subject.id, only: bearsOnLater}, chain: w.chain, next: (end - 1) / l.piece * l.piece}
		r, err := w.race(ctx, from, end, func(ctx context.Context, r *reader, mirror string) ([]Event, error) {
			log, err := r.dial(ctx, mirror)
			if err != nil {
				return nil, err
			}
			return r.advance(ctx, mirror, log, end, tree)
		})
		if err != nil {
			l.piece = 0
			return err
		}
		l.first, l.found = from.next, append(r.events, l.found...)
	}
	return nil
}

// learnContacts reads as much of the past as it takes to judge e.
func (w *watcher) learnContacts(ctx context.Context, e *Event) error {
	k := w.contacts
	err := w.lookAtUndone(ctx)
	if err != nil || k.knows(e) {
		return err
	}
	if k.believed { // so e bears on contacts, and was signed before the start
		seen := e.change.Stamp.Seen
		if err := w.readBack(ctx, seen); err != nil {
			return err
		}
		e.unrivalled = !slices.ContainsFunc(w.earlier.since(seen), func(rival Event) bool { return mayOutrank(&rival, e) })
		if e.unrivalled {
			return nil
		}
	}
	return w.completeContacts(ctx)
}

// mayOutrank reports whether an earlier entry can be a copy of a change to contacts, or keep it from applying.
func mayOutrank(rival, e *Event) bool {
	if !bearsOnContacts(rival) || !rival.order && rival.change.Stamp.Less(e.change.Stamp) {
		return false
	}
	a, b := targetOf(rival.change.Op), targetOf(e.change.Op)
	return a == b || a == target{} || b == target{}
}

// A target is the key or the threshold that a change sets. It is zero for a change that can set several.
type target struct {
	key  sig.PublicKey
	role entry.Roles
}

func targetOf(op entry.Op) target {
	switch op := op.(type) {
	case *entry.AddContact:
		return target{key: op.Contact.Key}
	case *entry.RemoveContact:
		return target{key: op.Key}
	case *entry.SetRole:
		return target{key: op.Key}
	case *entry.SetThreshold:
		return target{role: op.Role}
	}
	return target{}
}

// completeContacts puts every step before the start in place of the list. That takes the whole log.
func (w *watcher) completeContacts(ctx context.Context) error {
	k := w.contacts
	if k.listed == nil {
		return nil
	}
	if err := w.readBack(ctx, 0); err != nil {
		return err
	}
	if err := w.judgeInTime(ctx, pick(w.earlier.found, bearsOnContacts)); err != nil {
		return err
	}
	steps := slices.DeleteFunc(slices.Clone(w.earlier.found), func(e Event) bool { return !bearsOnContacts(&e) })
	k.steps, k.listed, k.now = append(steps, k.steps...), nil, nil
	return nil
}

// judgeInTime is judge for a caller that waits for the mirrors without limit, and must not so wait for the replicas.
func (w *watcher) judgeInTime(ctx context.Context, events []*Event) error {
	ctx, cancel := context.WithTimeout(ctx, w.patience())
	defer cancel()
	return w.judgeEach(ctx, events)
}

// passBranch drops what was learnt from entries that a recovery gave up.
func (w *watcher) passBranch(recovery *trust.Record) {
	k := w.contacts
	givenUp := func(step Event) bool {
		return step.Index >= recovery.Head.Size ||
			slices.ContainsFunc(recovery.Lost, func(hole trust.Hole) bool { return hole.First <= step.Index && step.Index < hole.End })
	}
	k.steps, k.now = slices.DeleteFunc(k.steps, givenUp), nil
	if recovery.Head.Size < k.start || slices.ContainsFunc(recovery.Lost, func(hole trust.Hole) bool { return max(hole.First, 1) < k.start }) {
		k.start = min(k.start, recovery.Head.Size)
		w.earlier = earlier{first: k.start, salesFrom: w.earlier.salesFrom}
		k.forgetList()
	}
}

// forgetList leaves the watch with no contacts at its start, until it has read the whole log.
func (k *contacts) forgetList() {
	k.listed = &state.Holder{ID: k.holder, LastResort: k.lastResort()}
	k.steps = slices.DeleteFunc(k.steps, func(step Event) bool { return step.Index < k.start })
	for i := range k.steps { // without the list, a key that one added would count at the lowest threshold
		k.steps[i].doubted = true
	}
	k.believed, k.now = false, nil
}

// passRecovery notes that a recovery may have undone changes before the start, or steps since.
func (w *watcher) passRecovery(recovery *trust.Record) {
	k := w.contacts
	var from uint64
	if previous := history.LatestRecovery(w.chain, recovery.Epoch-1); previous != nil {
		from = min(previous.Head.Size, notice.ReachesBackTo(recovery))
	}
	if k.recovered != nil {
		from = min(from, *k.recovered)
	}
	if setsNothingAside(recovery) {
		return
	}
	named := func(step Event) bool { return rulesOn(recovery.Ruling, &step) }
	// A step's signer may have been added by a stolen key before the start.
	earlier := func(theft rules.Theft) bool { return theft.From < k.start && k.isPresent([]sig.PublicKey{theft.Key}) }
	k.ruledOn = k.ruledOn && k.recovered != nil || slices.ContainsFunc(k.steps, named) || slices.ContainsFunc(recovery.Ruling.Stolen, earlier)
	unjudged := func(step Event) bool { return step.Index >= from && step.judgedBy < recovery.Epoch }
	if max(from, 1) < k.start || slices.ContainsFunc(k.steps, unjudged) {
		k.recovered = &from
	}
}

// rulesOn reports whether a ruling may take e itself, or one of its signatures.
func rulesOn(ruling rules.Ruling, e *Event) bool {
	if stretch := ruling.VoidIrregular; stretch != nil && stretch.First <= e.Index && e.Index < stretch.End {
		return true
	}
	return slices.ContainsFunc(ruling.Void, func(void rules.Void) bool { return void.ID == e.ID }) ||
		slices.ContainsFunc(ruling.Stolen, func(theft rules.Theft) bool { return theft.From <= e.Index && slices.Contains(e.Signers, theft.Key) })
}

// lookAtUndone finds the changes to contacts that a recovery has set aside.
func (w *watcher) lookAtUndone(ctx context.Context) error {
	k := w.contacts
	if k.recovered == nil {
		return nil
	}
	from := *k.recovered
	if max(from, 1) < k.start {
		first, err := w.firstSetAside(ctx)
		if err != nil {
			return err
		}
		from = max(from, first)
		if err := w.lookBeforeStart(ctx, from); err != nil {
			return err
		}
	}
	k.now = nil
	if err := w.judgeInTime(ctx, pick(k.steps, func(step *Event) bool { return step.Index >= from })); err != nil {
		return err
	}
	k.recovered = nil
	return nil
}

// lookBeforeStart forgets the list if it rests on a change, from an entry on, that a recovery has set aside.
func (w *watcher) lookBeforeStart(ctx context.Context, from uint64) error {
	if err := w.readBack(ctx, from); err != nil {
		return err
	}
	if owed := w.earlier.salesFrom; owed == nil || from < *owed {
		w.earlier.salesFrom = &from
	}
	if w.contacts.listed == nil {
		return nil
	}
	steps := pick(w.earlier.since(from), bearsOnContacts)
	if err := w.judgeInTime(ctx, steps); err != nil {
		return err
	}
	if slices.ContainsFunc(steps, func(step *Event) bool { return step.Verdict != nil }) {
		w.contacts.forgetList()
	}
	return nil
}

// lookAtUndoneSales finds the sales, from before the start, that a recovery has set aside. They may be many, so no event waits for this.
func (w *watcher) lookAtUndoneSales(ctx context.Context) error {
	from := w.earlier.salesFrom
	if from == nil {
		return nil
	}
	if err := w.readBack(ctx, *from); err != nil {
		return err
	}
	sales := pick(w.earlier.since(*from), func(e *Event) bool {
		op := w.holdings.transferIn(e)
		return op != nil && op.From == w.subject.id
	})
	// The replicas have shown the first verdict, so one that they lack now is hidden.
	if err := w.judgeInTime(ctx, sales); err != nil && !errors.Is(err, errNoVerdicts) {
		return err
	}
	w.listing.unsold = append(w.listing.unsold, unsoldBy(sales)...)
	w.earlier.salesFrom = nil
	return nil
}

// firstSetAside returns an entry below which the latest recovery is proven to have kept all. The proof
// that an early entry was kept shows it. Replicas that hide those entries only make the watch read more.
func (w *watcher) firstSetAside(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, w.patience())
	defer cancel()
	recovery := w.latestRecovery()
	// A client never goes back to an earlier epoch, so the histories will be this recovery's or a later one's.
	if w.client.Head().Number.Epoch < recovery.Epoch {
		return 0, errNoVerdicts
	}
	first, err := oldest(ctx, w.client, history.Subject{Holder: entry.Pool}, recovery.Head.Size)
	switch {
	case err != nil || first == nil:
		return 0, err
	case first.Standing == history.Unknown:
		return 0, errNoVerdicts
	}
	return first.KeptBelow, nil
}

// unsoldBy returns the numbers whose last sale, among some that are in order, is not shown to stand.
func unsoldBy(sales []*Event) []number.Range {
	var unsold spans.Map[bool]
	for _, e := range sales {
		op, _ := e.change.Op.(*entry.Transfer)
		unsold.Set(op.Range, true)
		if e.Standing != history.Unknown {
			for _, r := range applied(e, op) {
				unsold.Set(r, false)
			}
		}
	}
	return rangesOf(&unsold)
}
