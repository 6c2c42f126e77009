package main

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"os"
	"regexp"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

const (
	second      = int64(time.Second)
	noticeTime  = 5 * second
	refusalTime = 2 * second
	mostLag     = 10 * second // the manual's 5 s, and as long to learn of them
)

type checker struct {
	*record
	chain     *trust.Chain
	tree      tree
	log       []logged
	index     map[int]uint64 // where each sent change is in the final log
	models    map[uint64]*model
	forgeries map[uint64]bool
	others    map[uint64]bool // the entries of an attached registry's own members
	// These list the entries that name each cell, and each holder.
	ofCell   [cells][]uint64
	ofHolder [holders + 1][]uint64
	// cosigned has the times of each checkpoint that was seen with both quorums.
	cosigned map[checkpoint.Number][]int64
	// shown is every checkpoint that anyone was shown, by time, with the largest size so far.
	shown []sighting

	lock       sync.Mutex
	violations map[string][]string
}

type sighting struct {
	time int64
	size uint64
}

func (c *checker) violate(promises, kind, format string, args ...any) {
	c.lock.Lock()
	defer c.lock.Unlock()
	kind += " (" + promises + ")"
	c.violations[kind] = append(c.violations[kind], fmt.Sprintf(format, args...))
}

func check(r *record) *checker {
	chain, err := trust.Parse([]byte(r.Chain))
	must(err)
	c := &checker{record: r, chain: chain, tree: newTree(r.Before, r.Log), violations: map[string][]string{}}
	for _, f := range r.Findings {
		c.violate(f.Promise, f.Kind, "%s", f.Text)
	}
	c.countRestarts()
	c.checkNotes()
	c.checkLog()
	c.checkSubmits()
	each(c.Reads, c.checkRead)
	c.checkSessions()
	c.checkFinal()
	c.checkServers()
	c.checkRounds()
	c.checkHolds()
	c.checkSets()
	c.checkWatch()
	each(c.Atoms, c.checkAtom)
	each(c.Excerpts, c.checkExcerpt)
	each(c.Handshakes, c.checkHandshake)
	each(c.Sittings, c.checkSitting)
	each(c.BaseChecks, c.checkBaseCheck)
	each(c.Meetings, c.checkMeeting)
	c.checkStaff()
	c.checkErrands()
	each(slices.Concat(c.Windows, c.windowsOfTimeline()), c.checkWindow)
	return c
}

func (c *checker) checkNotes() {
	c.cosigned = map[checkpoint.Number][]int64{}
	var mu sync.Mutex
	each(c.Notes, func(n *note) {
		at, root, dated, err := openNote(c.chain, n.Text)
		if err != nil {
			c.violate("B13 C1 C40", "no-quorum-on-checkpoint", "%s presented %s, but %v", n.From, at, err)
			return
		}
		if root != c.tree.root(at.Size) {
			c.violate("B16 M2", "two-states", "%s presented a cosigned %s that is not on the final log", n.From, at)
		}
		mu.Lock()
		defer mu.Unlock()
		c.cosigned[at] = append(c.cosigned[at], dated)
		c.shown = append(c.shown, sighting{n.Seen, at.Size})
	})
	for _, call := range c.calls() {
		c.shown = append(c.shown, sighting{call.End, call.At.Size})
	}
	slices.SortFunc(c.shown, func(a, b sighting) int { return cmp.Compare(a.time, b.time) })
	for i := 1; i < len(c.shown); i++ {
		c.shown[i].size = max(c.shown[i].size, c.shown[i-1].size)
	}
}

// calls lists every call that returned a checkpoint.
func (c *checker) calls() (calls []*Call) {
	for _, r := range c.Reads {
		if !r.Failed && r.Kind != "document" && r.Kind != "feed" && r.Kind != "filter" {
			calls = append(calls, &r.Call)
		}
	}
	for _, w := range c.Submits {
		if w.Outcome == "saved" {
			calls = append(calls, &w.Call)
		}
	}
	return calls
}

// firstShown is when anyone first saw a checkpoint that holds an entry.
func (c *checker) firstShown(index uint64) int64 {
	if n := sort.Search(len(c.shown), func(i int) bool { return c.shown[i].size > index }); n < len(c.shown) {
		return c.shown[n].time
	}
	return math.MaxInt64
}

func (c *checker) checkLog() {
	c.index, c.models = map[int]uint64{}, map[uint64]*model{}
	c.forgeries, c.others = map[uint64]bool{}, map[uint64]bool{}
	byBytes := map[string]*sent{}
	for _, s := range c.Sent {
		byBytes[string(s.Entry)] = s
	}
	for i, e := range c.Log {
		index := c.Before.Size + uint64(i)
		if entry.TypeOf(e) == entry.TypeSeal || entry.TypeOf(e) == entry.TypeEpochPart {
			continue
		}
		if slices.Contains(c.Padding, index) || c.isOutsiders(e) || c.Padder != entry.Pool && bytes.Contains(e, c.Padder[:]) || c.Setter != entry.Pool && bytes.Contains(e, c.Setter[:]) {
			continue
		}
		change, err := entry.ParseChange(e)
		s := byBytes[string(e)]
		if t := c.theftAt(index); t != nil && err == nil && s == nil {
			if r, ok := entry.Addresses(change.Op); ok && r.Family == numbers(0, 0).Family {
				for cell, last := cellsOf(r); cell >= 0 && cell <= min(last, cells-1); cell++ {
					c.ofCell[cell] = append(c.ofCell[cell], index)
				}
			}
			for _, id := range change.Parties() {
				if h := c.holder(id); h > 0 {
					c.ofHolder[h], t.first = append(c.ofHolder[h], index), cmp.Or(t.first, index)
					if _, listed := c.Quarantine[t.Epoch+1][index]; !listed {
						c.violate("B18 R2", "forgery-stands", "entry %d (%s)", index, change.Op)
					}
				}
			}
			c.forgeries[index] = true
			continue
		}
		if s == nil && c.Attached != nil && (index < c.Attached.Size || err == nil && !c.namesOurs(change)) {
			c.others[index] = true
			continue
		}
		if err != nil || s == nil {
			c.violate("C6", "never-sent", "entry %d is nothing that a client sent", index)
			continue
		}
		if s.Kind == "enquired" {
			c.violate("C13", "enquiry-logged", "change %d was only asked about, and is entry %d", s.N, index)
		}
		if earlier, twice := c.index[s.N]; twice {
			c.violate("C6", "logged-twice", "change %d (%s) is entries %d and %d", s.N, change.Op, earlier, index)
		} else {
			c.index[s.N] = index
		}
		c.log = append(c.log, logged{Change: change, index: index})
		if r, ok := entry.Addresses(change.Op); ok {
			for cell, last := cellsOf(r); cell <= last; cell++ {
				c.ofCell[cell] = append(c.ofCell[cell], index)
			}
		}
		for _, id := range change.Parties() {
			if h := c.holder(id); len(c.ofHolder[h]) == 0 || c.ofHolder[h][len(c.ofHolder[h])-1] != index {
				c.ofHolder[h] = append(c.ofHolder[h], index)
			}
		}
	}
	var places []*logged
	for i := range c.log {
		places = append(places, &c.log[i])
	}
	each(places, func(e *logged) {
		id := e.ID()
		for _, s := range e.Signatures {
			if signedBy(s.Key, id[:], s.Value[:]) {
				e.signers = append(e.signers, s.Key)
			}
		}
	})
	epochs := c.chain.Epochs()
	for i, e := range epochs {
		end := uint64(math.MaxUint64)
		if i+1 < len(epochs) {
			end = epochs[i+1].Record.Head.Size
		}
		c.models[e.Number] = c.replay(epochs[:i+1], c.models[e.Number-1], end)
	}
}

// recoveredHead is the size of the head of the last recovery up to an epoch.
func (c *checker) recoveredHead(epoch uint64) (size uint64) {
	for _, e := range c.chain.Epochs() {
		if e.Number <= epoch && e.Record.Kind == trust.Recovery {
			size = e.Record.Head.Size
		}
	}
	return size
}

// onLog demands that a call's checkpoint is one of the final log.
func (c *checker) onLog(call *Call, what fmt.Stringer) bool {
	root := c.tree.root(call.At.Size)
	if call.At.Size <= c.tree.from || call.At.Size > c.tree.size || c.models[call.At.Epoch] == nil || call.Root != nil && !bytes.Equal(call.Root, root[:]) || len(c.entry(call.At.Size-1)) != 33 {
		c.violate("B16 M2", "two-states", "%s: checkpoint %s is not on the final log", what, call.At)
		return false
	}
	if next := c.chain.Epoch(call.At.Epoch + 1); next != nil && call.At.Size > next.Record.Head.Size {
		c.violate("O14 R4 C41", "beyond-the-head", "%s: the next epoch goes on from %d", what, next.Record.Head.Size)
	}
	if _, ok := c.cosigned[call.At]; !ok && call.Root != nil {
		c.violate("B13 C1 C40", "no-quorum-on-checkpoint", "%s: no note for %s has both quorums", what, call.At)
	}
	if call.At.Less(call.Min) {
		c.violate("M2 M10", "below-min", "%s: min was %s", what, call.Min)
	}
	return true
}

func (c *checker) wasFrozen(call *Call) bool {
	return c.Attached.struck(call.Replica, call.Start, call.End) ||
		slices.ContainsFunc(c.Frozen[call.Replica], func(t [2]int64) bool { return t[0] < call.End && t[1] > call.Start })
}

func (c *checker) checkSubmits() {
	attempts := map[int][]*submit{}
	for _, w := range c.Submits {
		attempts[w.Change] = append(attempts[w.Change], w)
	}
	each(c.Submits, func(w *submit) {
		if w.Raw && !w.Bulk && w.End-w.Start > 11*second && !c.wasFrozen(&w.Call) {
			c.violate("C20", "no-outcome-in-time", "%s", w)
		}
		if index, ok := c.index[w.Change]; ok && w.Final {
			c.violate("C9", "final-but-logged", "%s: it is entry %d", w, index)
		}
		if w.Outcome == "refused" && !w.Retry {
			c.checkRefusal(w)
		}
		if w.Outcome != "saved" {
			return
		}
		sent := c.Sent[w.Change].Entry
		if w.Index >= c.tree.size || w.Index < c.tree.from || !bytes.Equal(c.entry(w.Index), sent) {
			c.violate("B14 C2 C4", "saved-but-lost", "%s: it is not entry %d of the final log", w, w.Index)
		} else if w.Index != c.index[w.Change] {
			c.violate("C8", "not-first-index", "%s: %d, not %d", w, w.Index, c.index[w.Change])
		}
		if !c.onLog(&w.Call, w) {
			return
		}
		if !includes(c.tree.root(w.At.Size), w.At.Size, w.Index, sent, w.Proof) {
			c.violate("C4", "bad-receipt", "%s: its proof does not hold", w)
		}
		if skipped := c.models[w.At.Epoch].skipped[w.Index] != nil; skipped != w.SetAside {
			c.violate("M8", "wrong-set-aside", "%s: entry %d, set aside is %v at %s", w, w.Index, w.SetAside, w.At)
		}
	})
	for n, list := range attempts {
		// The first attempt that was not refused began at open, and the first receipt came at saved.
		open, saved := int64(math.MaxInt64), int64(math.MaxInt64)
		for _, w := range list {
			if w.Outcome != "refused" && !w.Enquiry {
				open = min(open, w.Start)
			}
			if w.Outcome == "saved" {
				saved = min(saved, w.End)
			}
		}
		if index, ok := c.index[n]; ok && (open == math.MaxInt64 || c.firstShown(index) < open) {
			c.violate("C7 M7", "refused-but-applied", "%s: it is entry %d after only refusals", list[0], index)
		}
		for _, w := range list {
			if w.Outcome == "refused" && !w.Retry && w.Start > saved {
				c.violate("C8", "saved-then-refused", "%s: it was saved at %s", w, clock(saved))
			}
		}
	}
}

// modelFor returns the model of the last epoch that could take a change, or nil if that may have ended by a time.
func (c *checker) modelFor(change *entry.Change, by int64) *model {
	for _, e := range slices.Backward(c.chain.Epochs()) {
		if next := c.chain.Epoch(e.Number + 1); e.Context == change.Context {
			if next != nil && by >= c.firstShown(next.Record.Head.Size-1) {
				return nil
			}
			return c.models[e.Number]
		}
	}
	return nil
}

// wasRecoveredFrom reports whether a quorum of witnesses had by a time been seen in a recovery's epoch that voids a change.
// No client need have been shown the head by then, if its last round was never acknowledged.
func (c *checker) wasRecoveredFrom(change *entry.Change, by int64) bool {
	return slices.ContainsFunc(c.chain.Epochs(), func(e *trust.Epoch) bool {
		if before := c.chain.Epoch(e.Number - 1); before == nil || before.Context != change.Context || e.Context == change.Context {
			return false
		}
		moved := map[string]bool{}
		for _, s := range c.Stands {
			if _, role := e.Cosigner(s.Name); role == trust.Witness && s.Epoch >= e.Number && s.Seen <= by {
				moved[s.Name] = true
			}
		}
		return len(moved) >= e.Config.Witnesses.Quorum
	})
}

// checkRefusal demands that the final log explains a refusal that blames the change.
func (c *checker) checkRefusal(w *submit) {
	s := c.Sent[w.Change]
	change, _ := entry.ParseChange(s.Entry)
	r, named := entry.Addresses(change.Op)
	if strings.Contains(w.Why, "the operators hold") {
		return // see checkHolds
	}
	if strings.Contains(w.Why, "paused") {
		if s.Kind != "sale" {
			c.violate("O16", "paused-wrongly", "%s: it is an %s", w, s.Kind)
		}
		return
	}
	m := c.modelFor(change, w.End)
	if m != nil && strings.Contains(w.Why, "before the latest recovery") && c.wasRecoveredFrom(change, w.End) {
		return
	}
	if !named || c.robbedAt(w.Start, w.End) || s.Kind == "bad" || m == nil {
		return
	}
	// A rival is an entry from the stamp on that was shown within a second of the refusal.
	rival := func(list []uint64, counts func(entry.Code) bool) bool {
		from, _ := slices.BinarySearch(list, change.Stamp.Seen)
		for _, index := range list[from:] {
			if c.firstShown(index) > w.End+3*second {
				break
			} else if counts(entry.CodeOf(c.entry(index))) {
				return true
			}
		}
		return false
	}
	first := change.Op.Parties()[0]
	for cell, last := cellsOf(r); cell <= last; cell++ {
		if m.at(cell, change.Stamp.Seen).holder != c.holder(first) || rival(c.ofCell[cell], func(entry.Code) bool { return true }) {
			return
		}
	}
	// The leader refuses to remove a route from a record that is not there.
	if cell, _ := cellsOf(r); s.Kind == "route" && change.Op.Code() == entry.CodeEditRecord && strings.Contains(w.Why, "does not exist") {
		there := func(route string) bool { return strings.HasPrefix(route, r.String()+" ") }
		if _, last := cellsOf(r); !slices.ContainsFunc(m.at(cell, change.Stamp.Seen).routes, there) || !slices.ContainsFunc(m.at(last, change.Stamp.Seen).routes, there) {
			return
		}
	}
	signers := 0
	for _, id := range change.Op.Parties() {
		h := c.holder(id)
		if rival(c.ofHolder[h], func(code entry.Code) bool { return code < entry.CodeErase || code == entry.CodeWithdraw }) {
			return
		}
		keys := versionAt(m.holders[h], change.Stamp.Seen).keys
		if s.Kind == "order" || slices.ContainsFunc(change.Signatures, func(s entry.Signature) bool { return slices.Contains(keys, s.Key) }) {
			signers++
		}
	}
	// An order yields to any later order on its seller.
	if signers == len(change.Op.Parties()) && s.Kind != "order" && !strings.Contains(w.Why, "registrar") {
		c.violate("C10", "refused-for-no-rival", "%s: %s, seen %d", w, change.Op, change.Stamp.Seen)
	}
}

func (c *checker) checkRead(r *read) {
	if len(c.Outsiders) > 0 {
		r.Saw.Routes = slices.DeleteFunc(r.Saw.Routes, clerksRoute.MatchString)
	}
	if r.Kind == "document" {
		c.checkDocument(r)
		return
	}
	if r.Failed && r.Code != 0 && r.Code != 503 && r.Code != 429 && (r.Code != 404 || r.Kind != "entry" && r.Kind != "history") {
		c.violate("M1", "odd-failure", "%s: %s", r, r.Why)
	}
	if r.Failed && !r.Raw && strings.Contains(strings.ToLower(r.Why), "fork") {
		c.violate("B16 M6", "fork-reported", "%s: %s", r, r.Why)
	}
	if r.Failed || !c.onLog(&r.Call, r) {
		return
	}
	m, seal, saw := c.models[r.At.Epoch], c.entry(r.At.Size-1), r.Saw
	if r.Dated != 0 {
		if newer := c.firstShown(r.At.Size); r.Dated*second > r.End+second || newer < r.Dated*second {
			c.violate("C14", "wrong-date", "%s is dated %s, and a newer one was shown at %s", r, clock(r.Dated*second), clock(newer))
		}
		if r.Root != nil && !slices.Contains(c.cosigned[r.At], r.Dated) {
			c.violate("C14", "wrong-date", "%s is dated %d, and its notes %v", r, r.Dated, c.cosigned[r.At])
		}
	}
	if r.Fenced && r.At.Epoch == c.At.Epoch && !slices.ContainsFunc(c.Findings, func(f finding) bool { return f.Kind == "epoch-not-opened" }) {
		c.violate("M16", "false-warning", "%s", r)
	}
	if c.forged(r.At) && r.Kind != "feed" && r.Kind != "filter" && strings.HasPrefix(r.Replica, "follower") {
		c.violate("F1", "follower-serves-a-forgery", "%s", r)
	}
	if c.showsForgery(r) {
		return
	}
	switch r.Kind {
	case "history":
		c.checkHistory(r, m)
		return
	case "entry":
		if r.Index >= r.At.Size || leafHash(c.entry(r.Index)) != r.Hash || !includes(c.tree.root(r.At.Size), r.At.Size, r.Index, c.entry(r.Index), r.Proof) {
			c.violate("C4 C30", "wrong-entry", "%s: entry %d", r, r.Index)
		}
		return
	case "filter":
		c.checkFilter(r)
		return
	case "feed":
		if want := m.inForce(0, cells-1, r.At.Size); !slices.Equal(saw.Routes, want) {
			c.violate("N1 N4 N7 N10 N12", "wrong-routes", "%s: it has %q too, and lacks %q", r, less(saw.Routes, want), less(want, saw.Routes))
		}
		return
	case "rdap", "whois":
	default:
		if r.Proof == nil && !bytes.Equal(seal[1:], r.StateRoot) {
			c.violate("B16 M2", "two-states", "%s: its state root is not the final log's seal", r)
			return
		}
		if r.Proof != nil {
			q, _ := state.ParseQuery(r.Query)
			answer, err := state.Verify(hash(seal[1:]), q, r.Proof)
			if err != nil {
				c.violate("B16 M2", "two-states", "%s: its proof fails under the final log's seal: %v", r, err)
				return
			}
			saw = c.see(answer)
		}
	}
	promises := map[string]string{"rdap": "M38 M40", "whois": "M38 M40"}[r.Kind]
	wrong := func(format string, args ...any) {
		c.violate(cmp.Or(promises, "C3 R1 U26"), "wrong-answer", "%s: %s", r, fmt.Sprintf(format, args...))
	}
	if r.Kind == "holder" {
		want := versionAt(m.holders[r.Of], r.At.Size)
		if saw.Mark != want.mark || len(saw.Contacts) != len(want.keys) || slices.ContainsFunc(want.keys, func(k sig.PublicKey) bool { return !slices.Contains(saw.Contacts, k) }) {
			wrong("%q %.8s, not %q %.8s", saw.Mark, saw.Contacts, want.mark, want.keys)
		}
		return
	}
	holderOf := map[int]int{}
	for _, s := range saw.Spans {
		for cell := s[0]; cell <= s[1]; cell++ {
			if other, twice := holderOf[cell]; twice {
				c.violate("B20 U1", "two-holders", "%s: cell %d has holders %d and %d", r, cell, other, s[2])
			}
			holderOf[cell] = s[2]
			if want := m.at(cell, r.At.Size).holder; want != s[2] {
				wrong("cell %d is with holder %d, not %d", cell, s[2], want)
				return
			}
		}
	}
	if r.Cell >= 0 {
		want := m.at(r.Cell, r.At.Size).routes
		if r.Kind != "cell" {
			want = m.inForce(r.Cell, r.Cell, r.At.Size)
		}
		if r.Kind == "whois" {
			if want = inWhois(want, r.Flag, r.Wording); r.Wording < specificWording && !r.Earlier {
				c.violate("M38", "old-wording", "%s: %d", r, r.Wording)
			}
		}
		if !slices.Equal(saw.Routes, want) {
			c.violate("N1 N4 N7 N10 N12", "wrong-routes", "%s: %q, not %q", r, saw.Routes, want)
		}
		if r.Flag != "" { // Only its routes are read.
			return
		}
	}
	first, end := r.Cell, r.Cell+1
	switch {
	case r.Kind == "holdings":
		first, end = 0, cells
	case r.Kind == "market":
		first, end = 0, marketCells
	case saw.Mark != m.at(r.Cell, r.At.Size).mark:
		wrong("the record says %q, not %q", saw.Mark, m.at(r.Cell, r.At.Size).mark)
	}
	for cell := first; cell < end && !saw.Partial; cell++ {
		holder := m.at(cell, r.At.Size).holder
		if _, listed := holderOf[cell]; !listed && holder != stranger && (r.Kind != "holdings" || r.Of == holder) {
			wrong("it leaves out cell %d", cell)
			return
		}
	}
}

func (c *checker) checkHistory(r *read, m *model) {
	list := c.ofHolder[max(0, r.Of)]
	if r.Cell >= 0 {
		list = c.ofCell[r.Cell]
	}
	top := min(r.Before, r.At.Size)
	if !r.Raw && r.Before > r.At.Size && len(r.Items) > 0 { // its first page may be of an earlier checkpoint
		top = r.Items[0].Index + 1
	}
	from, _ := slices.BinarySearch(list, r.Next)
	to, _ := slices.BinarySearch(list, top)
	var got []uint64
	for _, it := range slices.Backward(r.Items) {
		got = append(got, it.Index)
		if it.Index >= r.At.Size || it.Index < c.tree.from || it.Leaf != leafHash(c.entry(it.Index)) {
			c.violate("M35", "invented-history", "%s: entry %d", r, it.Index)
			return
		}
		want := "unaudited"
		if skipped := m.skipped[it.Index]; skipped != nil {
			want = "set-aside"
			change, _ := entry.ParseChange(c.entry(it.Index))
			if whole, ok := entry.Addresses(change.Op); ok {
				if first, last := cellsOf(whole); len(skipped) <= last-first {
					want = "partly-set-aside"
				}
			}
		} else if it.Index < c.recoveredHead(r.At.Epoch) {
			if want = "kept"; c.forgeries[it.Index] {
				want = "set-aside"
			}
		}
		// A replica that lacks the verdicts may leave a standing open.
		if lacks := it.Standing == "unknown" || it.Standing == "unaudited"; it.Standing != want && !lacks {
			c.violate("M35", "wrong-standing", "%s: entry %d is %s, not %s", r, it.Index, it.Standing, want)
		}
	}
	if want := list[min(from, to):to]; !slices.Equal(got, want) {
		c.violate("M35 M36 M37", "incomplete-history", "%s, before %d, next %d: %v, not %v", r, r.Before, r.Next, got[:min(len(got), 30)], want[:min(len(want), 30)])
	}
}

func (c *checker) checkDocument(r *read) {
	if r.Failed {
		return
	}
	if r.Of == stranger {
		c.violate("S4", "document-to-stranger", "%s", r)
	}
	for epoch := r.Min.Epoch; epoch <= c.At.Epoch; epoch++ {
		if m := c.models[epoch]; m == nil || m.erased[r.Index] == 0 || m.erased[r.Index] >= r.Min.Size {
			return
		}
	}
	c.violate("S8", "erased-but-served", "%s: min was %s", r, r.Min)
}

// checkSessions demands that no call returns an older checkpoint than one that
// its session had been given before the call began.
func (c *checker) checkSessions() {
	sessions := map[string][]*Call{}
	for _, call := range c.calls() {
		sessions[call.Session] = append(sessions[call.Session], call)
	}
	delete(sessions, "")
	for name, calls := range sessions {
		inOrder(calls, func(call *Call, newest checkpoint.Number) {
			if call.At.Less(newest) && (!call.Raw || !call.Min.Less(newest)) {
				c.violate("B16 M2", "went-back", "%s had seen %s, and got %s from %s at %s", name, newest, call.At, call.Replica, clock(call.Start))
			}
		})
	}
}

// inOrder visits each call, with the newest checkpoint of those that had ended before it began.
func inOrder(byStart []*Call, visit func(*Call, checkpoint.Number)) {
	byEnd := slices.Clone(byStart)
	slices.SortFunc(byStart, func(a, b *Call) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortFunc(byEnd, func(a, b *Call) int { return cmp.Compare(a.End, b.End) })
	var newest checkpoint.Number
	for _, call := range byStart {
		for ; len(byEnd) > 0 && byEnd[0].End < call.Start; byEnd = byEnd[1:] {
			if newest.Less(byEnd[0].At) {
				newest = byEnd[0].At
			}
		}
		visit(call, newest)
	}
}

func (c *checker) checkFinal() {
	root := c.tree.root(c.At.Size)
	for _, k := range c.Kept {
		if k.Size >= c.tree.from && k.Size <= c.At.Size && c.tree.root(k.Size) != k.Root {
			c.violate("C5", "witness-on-another-branch", "%s keeps a tree of size %d that is not on the final log", k.Witness, k.Size)
		}
	}
	m := c.models[c.At.Epoch]
	// These are the erasures that ever stood.
	erased, ordered := map[uint64]uint64{}, map[uint64]uint64{}
	for _, m := range c.models {
		maps.Copy(erased, m.erased)
		maps.Copy(ordered, m.ordered)
	}
	for _, one := range c.Copies {
		if one.Error != "" || one.Root != root {
			c.violate("C4 C23", "copy-differs", "%s does not give back the final log: %s", one.Name, one.Error)
			continue
		}
		if strings.HasPrefix(one.Name, "follower") {
			continue // it has no documents
		}
		places := map[hash][]uint64{}
		for k := range one.Documents {
			places[k.Hash] = append(places[k.Hash], k.Index)
		}
		for _, e := range c.log {
			for _, d := range e.Documents() {
				has, mirror := one.Documents[documentKey{e.index, d.Hash}], strings.HasPrefix(one.Name, "mirror")
				if gone := m.erased[e.index]; has && !mirror && gone != 0 && gone < c.At.Size || has && mirror && m.ordered[e.index] != 0 {
					c.violate("S8 S10", "erased-but-kept", "%s serves the document of entry %d, erased by entry %d", one.Name, e.index, gone)
				} else if len(places[d.Hash]) > 0 && !has && m.ordered[e.index] != 0 {
					c.violate("S8 S10", "erased-but-kept-elsewhere", "%s serves the document of entry %d, erased by the order in entry %d, as that of entry %d", one.Name, e.index, m.ordered[e.index], places[d.Hash][0])
				} else if !has && e.index < c.At.Size && erased[e.index] == 0 {
					c.violate("C4 C30", "document-lost", "%s lacks the document of entry %d (%s)", one.Name, e.index, e.Op.Code())
				} else if !has && m.erased[e.index] == 0 && ordered[e.index] == 0 && e.index < c.At.Size && !slices.ContainsFunc(c.PassedOn, func(s string) bool { return strings.Contains(s, fmt.Sprintf("%x", d.Hash[:])) }) {
					c.violate("R1 S9", "erasure-not-undone", "%s lacks the document of entry %d, although a recovery set its erasure, entry %d, aside", one.Name, e.index, erased[e.index])
				}
			}
		}
	}
	for epoch, quarantine := range c.Quarantine {
		m := c.models[epoch]
		for _, e := range c.log {
			skipped, listed := quarantine[e.index]
			if whole, ok := entry.Addresses(e.Op); ok && listed && len(skipped) == 0 {
				skipped = append(skipped, whole)
			}
			var got []int
			for _, r := range skipped {
				for cell, last := cellsOf(r); cell <= last; cell++ {
					got = append(got, cell)
				}
			}
			if want := m.skipped[e.index]; listed != (want != nil) || !slices.Equal(got, want) {
				c.violate("B17 R1 R2", "wrong-quarantine", "epoch %d lists entry %d (%s): %v at cells %v, and the model %v at %v", epoch, e.index, e.Op, listed, got, want != nil, want)
			}
		}
	}
}

// checkWindow holds the calls made within a window to what it allows.
func (c *checker) checkWindow(f window) {
	within := func(call *Call) bool { return call.Start >= f.Start && call.End <= f.End }
	firstSent := map[int]int64{}
	for _, w := range c.Submits {
		firstSent[w.Change] = min(w.Start, cmp.Or(firstSent[w.Change], w.Start))
	}
	var fresh []*submit
	for _, w := range c.Submits {
		if w.Start >= f.Start && w.Start <= f.End && firstSent[w.Change] == w.Start {
			fresh = append(fresh, w)
		}
	}
	if f.Allows == drains {
		for _, w := range c.Submits {
			if w.Raw && w.Replica == f.Name && w.Start < f.Start-second/10 && w.End > f.Start && w.Outcome == "unknown" {
				c.violate("C29", "not-drained", "told to stop at %s: %s", clock(f.Start), w)
			}
		}
		return
	}
	if f.Allows == resumes {
		if !slices.ContainsFunc(fresh, func(w *submit) bool { return within(&w.Call) && w.Outcome == "saved" }) {
			c.violate("C15 C18", "no-progress", "%s at %s: no new change was saved", f.Name, clock(f.Start))
		}
		return
	}
	if f.Allows == paused {
		for _, w := range fresh {
			if index, ok := c.index[w.Change]; ok && c.Sent[w.Change].Kind == "sale" && c.firstShown(index) < f.End {
				c.violate("O16 O17", "sold-while-paused", "%s: %s: entry %d", f.Name, w, index)
			}
		}
		return
	}
	for _, r := range c.Reads {
		if f.Allows == current && within(&r.Call) && !r.Failed && r.Raw && r.Kind != "document" && r.Kind != "feed" && r.Kind != "filter" && c.firstShown(r.At.Size) < r.Start-mostLag {
			c.violate("C24 F5", "stale-answer", "%s: %s: a newer one was shown at %s", f.Name, r, clock(c.firstShown(r.At.Size)))
		}
		if within(&r.Call) && r.Failed && !r.Raw && !f.NoReads {
			c.violate("B19 C12 M4", map[bool]string{false: "read-failed", true: "balanced-read-failed"}[r.Session == "balanced"], "%s: %s: %s", f.Name, r, r.Why)
		}
		if f.Allows == fenced && within(&r.Call) && r.Start > f.Start+noticeTime && !r.Failed && !r.Fenced && r.Kind != "entry" && r.Kind != "document" && r.Kind != "feed" && r.Kind != "filter" {
			c.violate("M16", "no-warning", "%s: %s", f.Name, r)
		}
	}
	switch f.Allows {
	case readsGoOn, current:
	case writesGoOn, quickWrites:
		if !slices.ContainsFunc(fresh, func(w *submit) bool { return within(&w.Call) && w.Outcome == "saved" }) {
			c.violate("C15 C18", "no-progress", "%s at %s: no new change was saved", f.Name, clock(f.Start))
		}
		edits, slow, slowest, slowestSaved := 0, 0, int64(0), int64(0)
		for _, w := range fresh {
			if !w.Raw && c.Sent[w.Change].Kind == "edit" && w.Start+2*second < f.End {
				if edits++; w.End-w.Start > 2*second || w.Retry {
					if slow++; os.Getenv("SLOW") != "" {
						fmt.Printf("slow: %s, %.2f s in: %.400s\n", f.Name, float64(w.Start-f.Start)/1e9, w)
					}
				}
				if slowest = max(slowest, w.End-w.Start); w.Outcome == "saved" {
					slowestSaved = max(slowestSaved, w.End-w.Start)
				}
			}
		}
		if os.Getenv("SLOW") != "" {
			fmt.Printf("window %s at %s: %d edits, %d slow, the slowest %.2f s, the slowest saved %.2f s\n", f.Name, clock(f.Start), edits, slow, float64(slowest)/1e9, float64(slowestSaved)/1e9)
		}
		if f.Allows == quickWrites && slow > edits/100+1 {
			c.violate("B10 C17 C19", "slow-writes", "%s at %s: %d of %d edits took over 2 s, or were turned away", f.Name, clock(f.Start), slow, edits)
		}
	default:
		for _, w := range fresh {
			if index, ok := c.index[w.Change]; ok && c.firstShown(index) < f.End {
				c.violate("B19 C11 R23", "saved-without-quorum", "%s: %s: entry %d was shown at %s", f.Name, w, index, clock(c.firstShown(index)))
			}
			if f.Allows != onlyRefusals || w.Start < f.Start+noticeTime || w.Start+refusalTime > f.End || w.Bulk || c.wasFrozen(&w.Call) {
				continue
			}
			if w.Raw && !w.NoReply && !w.Stalled && within(&w.Call) {
				c.violate("C13", "not-called-stalled", "%s, %.1f s in: %s", f.Name, float64(w.Start-f.Start)/1e9, w)
			}
			// The library tries again for 2.5 s, so only a replica's own reply is timed.
			if w.Raw && w.End-w.Start > refusalTime || within(&w.Call) && w.Outcome != "refused" && !w.NoReply {
				c.violate("B19 C11", "not-refused-in-time", "%s, %.1f s in: %s", f.Name, float64(w.Start-f.Start)/1e9, w)
			}
		}
	}
}

var clerksRoute = regexp.MustCompile(`^100\.(68|69|70|71)\.`)

var particulars = regexp.MustCompile(`"http[^"]*"|[0-9a-f]{16,}|[0-9][0-9.:/]*|\n`)

// report prints what was seen, and returns the number of violations of the kinds that are asked for.
func (c *checker) report(only []string) (violations int) {
	outcomes, reads, kinds := map[string]int{}, map[string]int{}, map[string]int{}
	for _, w := range c.Submits {
		outcomes[w.Outcome]++
	}
	for _, r := range c.Reads {
		if !r.Failed {
			reads[r.Kind]++
		}
	}
	for n := range c.index {
		kinds[c.Sent[n].Kind]++
	}
	if os.Getenv("REASONS") != "" {
		reasons := map[string]int{}
		for _, w := range c.Submits {
			if w.Outcome != "saved" {
				reasons[fmt.Sprintf("%s again=%v %.150s", w.Outcome, w.Again, particulars.ReplaceAllString(w.Why, "#"))]++
			}
		}
		for _, r := range c.Reads {
			if r.Failed {
				reasons[fmt.Sprintf("%s raw=%v %.150s", r.Kind, r.Raw, particulars.ReplaceAllString(r.Why, "#"))]++
			}
		}
		for _, call := range c.SetCalls {
			if call.Status != 0 {
				reasons[fmt.Sprintf("as-set %s status=%d %.150s", call.Verb, call.Status, particulars.ReplaceAllString(call.Why, "#"))]++
			}
		}
		for _, why := range slices.Sorted(maps.Keys(reasons)) {
			fmt.Printf("%7d %s\n", reasons[why], why)
		}
	}
	jobs := map[string]int{}
	for _, j := range c.Jobs {
		jobs[fmt.Sprint(j.Kind, "=", j.Status)]++
	}
	fmt.Println("tools, by exit status:", jobs)
	fmt.Printf("%d standings of cosigners, %d holds, %d commands on an AS set, %d events of a watch, %d pages of Atom feeds\n", len(c.Stands), len(c.Holds), len(c.SetCalls), len(c.Events), len(c.Atoms))
	fmt.Printf("%d first watches, %d excerpts, %d handshakes, %d sittings, %d checks from a base, %d meetings\n", len(c.FirstWatches), len(c.Excerpts), len(c.Handshakes), len(c.Sittings), len(c.BaseChecks), len(c.Meetings))
	fmt.Printf("faults: %v\nsubmissions: %v\n%d reads, answered: %v\nlogged: %v\n%d quarantined; %d checkpoints up to %s; %d saved answers given to verify\n",
		c.Faults, outcomes, len(c.Reads), reads, kinds, len(c.models[c.At.Epoch].skipped), len(c.cosigned), c.At, c.Verified)
	for _, kind := range slices.Sorted(maps.Keys(c.violations)) {
		list := c.violations[kind]
		if name, _, _ := strings.Cut(kind, " "); only == nil || slices.Contains(only, name) {
			violations += len(list)
		}
		fmt.Printf("VIOLATION %s, %d times:\n", kind, len(list))
		slices.Sort(list)
		for i := 0; i < len(list); i += len(list)/5 + 1 {
			fmt.Printf("    %.700s\n", strings.ReplaceAll(list[i], "\n", " "))
		}
	}
	return violations
}
