package reading

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"meridian.example/cadastre/client/watch"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/explain"
)

// findings are what one watch told.
type findings struct {
	// skipBelow is the first entry that the holder has not confirmed, if the watch starts before it.
	skipBelow uint64

	mu     sync.Mutex
	events []watch.Event
	plain  int
	// omitted has the indexes of the events that trim has dropped.
	omitted map[uint64]bool
	base    *watch.Basis
	doubts  []string

	reached watch.Position
	// unfinished says why the watch did not reach the present.
	unfinished error
}

func (f *findings) take(e watch.Event) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if e.Index < f.skipBelow && len(f.events) == 0 { // A later recovery revises earlier entries.
		return nil
	}
	f.events = append(f.events, e)
	if isPlain(e) {
		f.plain++
	}
	if f.plain >= 2*mostPlain {
		f.trim()
	}
	return nil
}

func isPlain(e watch.Event) bool { return levelOf(e) == plain }

// trim keeps of each entry only the last word, which may be a recovery's, and drops the oldest plain events beyond mostPlain.
func (f *findings) trim() {
	if f.omitted == nil {
		f.omitted = map[uint64]bool{}
	}
	told := map[uint64]bool{}
	var kept []watch.Event
	for _, e := range slices.Backward(f.events) {
		switch {
		case e.Recovery:
			kept = append(kept, e)
		case !told[e.Index]:
			kept, told[e.Index] = append(kept, e), true
			delete(f.omitted, e.Index)
		case isPlain(e):
			f.plain--
		}
	}
	slices.Reverse(kept)
	f.events = slices.DeleteFunc(kept, func(e watch.Event) bool {
		drops := f.plain > mostPlain && isPlain(e)
		if drops {
			f.plain, f.omitted[e.Index] = f.plain-1, true
		}
		return drops
	})
}

func (f *findings) restOn(b watch.Basis) {
	f.mu.Lock()
	defer f.mu.Unlock()
	b.Unproven = slices.DeleteFunc(slices.Clone(b.Unproven), func(s watch.Stretch) bool { return s.End <= f.skipBelow })
	f.base = &b
}

func (f *findings) basis() *watch.Basis {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.base
}

func (f *findings) doubt(err error) {
	if errors.Is(err, watch.ErrBehind) { // Any long read is. If it stays so, it is unfinished.
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if text := sentence(err.Error()); !slices.Contains(f.doubts, text) {
		f.doubts = append(f.doubts, text)
	}
}

// show calls the list complete only if nothing at all was in doubt.
func (f *findings) show(p plan, called names) Changes {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.trim()
	c := Changes{Holder: partyOf(p.holder), Entries: []Entry{}, Omitted: len(f.omitted), Warnings: []Warning{}}
	if p.isGone {
		c.Warnings = append(c.Warnings, Warning{Kind: "hold", Title: "This holder no longer exists", Text: "The registry has no holder with its id. A recovery may have undone its enrolment."})
	}
	c.Proven = []string{"Each entry shown is in the log, at a checkpoint that a quorum of the witnesses and mirrors signed."}
	gaps, flagged := slices.Clone(f.doubts), 0
	for _, e := range slices.Backward(f.events) {
		c.Entries = append(c.Entries, entryOfEvent(e, called))
		if !isPlain(e) {
			flagged++
		}
		if e.More {
			gaps = append(gaps, fmt.Sprintf("The recovery at entry %d set aside more changes by other holders than are listed.", e.Index))
		}
	}
	firstRead := max(p.since.Next, 1)
	if b := f.base; b != nil {
		firstRead = b.Size
		c.Proven = append(c.Proven, called.in(b.Vouched(), []entry.HolderID{b.Holder}))
		ofEntries := *b
		if ofEntries.Assignments = false; b.Assignments { // They can alter a mark, and hide no entry.
			c.NotProven = append(c.NotProven, "That every change to the country of an imported assignment is marked for you to look at. Only the replicas or mirrors list those assignments.")
		}
		for _, gap := range ofEntries.Gaps() {
			gaps = append(gaps, sentence("only the replicas or mirrors list "+gap))
		}
	}
	if f.reached.Next > firstRead {
		c.Proven = append(c.Proven, fmt.Sprintf("The page read every entry from %s to %s, so none of those can have been hidden.", explain.Commas(firstRead), explain.Commas(f.reached.Next-1)))
	}
	if c.Omitted > 0 {
		gaps = append(gaps, fmt.Sprintf("To keep the list short, it leaves out %s that this holder's keys signed. `cadastre watch` lists every one.", explain.Plural(c.Omitted, "older everyday change")))
	}
	if f.unfinished != nil {
		gaps = slices.Insert(gaps, 0, sentence("the list does not reach the present: "+f.unfinished.Error()))
	}
	c.Complete = len(gaps) == 0
	c.NotProven = slices.Concat(gaps, c.NotProven, []string{"That you meant each change. A stolen key signs as well as its owner does.", namesAreOfToday})
	c.Summary = summarize(len(c.Entries)+c.Omitted, flagged, p.since.Next > 0, c.Complete)
	return c
}

func summarize(count, flagged int, isSinceConfirmed, isComplete bool) string {
	span := "in the whole log"
	if isSinceConfirmed {
		span = "since you last confirmed"
	}
	found := fmt.Sprintf("%s %s, %s for you to look at.", explain.Plural(count, "change"), span, cmp.Or(strings.TrimPrefix(explain.Commas(flagged), "0"), "none"))
	switch {
	case !isComplete && count == 0:
		return "No change was found, but that is NOT PROVEN: there may be some."
	case !isComplete:
		return found + " The list is NOT PROVEN complete."
	case count == 0:
		return fmt.Sprintf("Nothing has changed %s. That is proven.", span)
	}
	return found
}

func levelOf(e watch.Event) string {
	switch {
	case e.Verdict != nil:
		return undone
	case e.Flagged() && e.Foreign && !e.Order:
		return alarm
	case e.Flagged() || e.Relist:
		return attention
	}
	return plain
}

func entryOfEvent(e watch.Event, called names) Entry {
	shown := Entry{Index: e.Index, ID: e.ID, Op: e.Op, Headline: called.in(e.Headline, e.Parties), Says: called.in(e.Says, e.Parties), Signers: called.signers(e.Signers, e.Parties), Level: levelOf(e)}
	if e.Recovery {
		shown.Op = "recovery"
	}
	for i, signer := range shown.Signers {
		// The registry's list of contacts is an intruder's to write. The watch has its own.
		if key := e.Signers[i]; e.Reason == "unknown-key" && called.officers[key] == "" && called.holder(e.Holder).Contact(key).Live {
			shown.Signers[i].Name = "a key that is listed as this holder's, but that it had not added"
		} else if signer.Name == "" && called.holders[entry.Pool] != nil {
			shown.Signers[i].Name = "a key that is now no contact of any party"
		}
	}
	if e.Relist {
		shown.Notes = append(shown.Notes, "From here on, the page may be wrong about which keys are yours, so judge each later change by its signers.")
	}
	e.Confirm, e.Relist = false, false // Both have been said.
	for _, remark := range e.Remarks() {
		shown.Notes = append(shown.Notes, called.in(sentence(remark.Text), e.Parties))
	}
	return shown
}
