package erasure

import (
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/rules"
)

// Config is all that a Reconciler needs.
type Config struct {
	// Log is the node's own, and does not use the network.
	Log       logstore.Source
	Documents *document.Store
	Saved     func() Saved
	Verdicts  Verdicts
	// Recheck asks for a Pass over segment n, and for any documents that it lacks.
	Recheck func(n uint64)
}

// A Reconciler carries out a node's erasures. It reads new entries itself, from a cursor.
// It is shown older ones by the check that reads all the log at each start, so it stores
// nothing that a crash could lose or an intruder could edit. It is safe for concurrent use.
type Reconciler struct {
	config   Config
	hasState func() bool
	passed   passed
	alleged  passed
	settling sync.Mutex // taken before mu
	mu       sync.Mutex
	current  *reading
	size     uint64 // that was last said to be saved
}

// A reading is what has been learned of the log since the start, or the latest recovery.
type reading struct {
	context entry.Hash
	ledger  *Ledger
	listed  func(document.Key) bool
	// horizon is the log's size when the reading began. The list may be the work of any entry below it.
	horizon uint64

	mu sync.Mutex
	// Every entry below cursor was read, except that unread has for some segments an
	// index below which they may not have been.
	cursor uint64
	unread map[uint64]uint64
	// open are the documents on which nothing is decided yet.
	open map[document.Key]question
	// erased were found erased and removed. hashes has their hashes as true, and those of other listed ones as false.
	erased map[document.Key]bool
	hashes map[entry.Hash]bool
}

// A question is what is known of the entry at a document's index.
type question struct {
	read, failed bool
	givenUp      bool
	marks        []rules.Mark
}

// New returns a Reconciler that has done nothing yet.
func New(config Config) *Reconciler {
	return &Reconciler{config: config, hasState: sync.OnceValue(func() bool { return config.Saved().Marked != nil })}
}

// HasState reports whether the node has a state. Unlike Config.Saved, it need not wait for a node that is busy.
func (r *Reconciler) HasState() bool { return r.hasState() }

// begin returns what is saved, and the reading of it. A recovery can void any
// erasure, so it starts another.
func (r *Reconciler) begin() (*reading, Saved) {
	r.mu.Lock()
	defer r.mu.Unlock()
	saved := r.config.Saved()
	context := saved.Chain.Current().Context
	shrunk := saved.Size < r.size
	r.size = saved.Size
	if r.current != nil && r.current.context == context && !shrunk {
		return r.current, saved
	}
	g := &reading{
		context: context, ledger: NewLedger(saved.Chain, r.config.Verdicts), listed: r.config.Documents.Erased, horizon: r.config.Log.Size(),
		unread: map[uint64]uint64{}, open: map[document.Key]question{}, erased: map[document.Key]bool{}, hashes: map[entry.Hash]bool{},
	}
	g.ledger.passed, g.ledger.alleged = &r.passed, &r.alleged
	for _, k := range r.config.Documents.Listed() {
		g.open[k] = question{}
		g.hashes[k.Hash] = false
	}
	r.current = g
	r.skip(g, saved.Size)
	return g, saved
}

// skip moves the cursor to end, and leaves the entries between to passes.
func (r *Reconciler) skip(g *reading, end uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for g.cursor < end {
		n := g.cursor / segment.Size
		g.cursor = min(end, (n+1)*segment.Size)
		g.unread[n] = g.cursor
		r.config.Recheck(n)
	}
}

// follow reads the entries from the cursor to the saved size.
func (r *Reconciler) follow(g *reading, saved Saved) {
	var buf segment.Buffer
	r.skip(g, saved.Size-min(saved.Size, segment.Size)) // or a long jump would hold up the newest erasures
	for first := g.position(); first < saved.Size; first = g.position() {
		end := min(saved.Size, first-first%segment.BlockSize+segment.BlockSize) // A whole chunk may be huge.
		entries, err := r.config.Log.Read(first, int(end-first), &buf)
		g.observe(saved, first, entries)
		if err != nil { // Each further block of the chunk could wait for the same copies.
			end = min(saved.Size, first-first%segment.ChunkSize+segment.ChunkSize)
			r.skip(g, end)
		}
		g.mu.Lock()
		g.cursor = end
		g.mu.Unlock()
	}
}

func (g *reading) position() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.cursor
}

// observe opens a question on each document that the saved ones among entries may erase, or bring erased.
func (g *reading) observe(saved Saved, first uint64, entries [][]byte) {
	for i, e := range entries {
		index := first + uint64(i)
		if index >= saved.Size {
			return
		}
		c := document.ParseUnlessRecord(e)
		if c == nil {
			continue
		}
		if saved.Marked == nil {
			g.ledger.add(saved.Chain, index, c)
		}
		if op, erases := c.Op.(*entry.Erase); erases && g.mayErase(saved, op) {
			g.ask(Named(op))
		}
		for _, d := range c.Documents() {
			k := document.Key{Index: index, Hash: d.Hash}
			marks := Marks(saved.Chain, k, c)
			asked := g.listed(k) || g.standingOf(saved, k, marks, saved.Size) != falls
			g.mu.Lock()
			if _, open := g.open[k]; (open || asked) && !g.erased[k] {
				g.open[k] = question{read: true, marks: marks}
			}
			g.mu.Unlock()
		}
	}
}

// mayErase reports whether an erasure is worth a question. The log key can log any number that are not.
func (g *reading) mayErase(saved Saved, op *entry.Erase) bool {
	return g.standingOf(saved, Named(op), []rules.Mark{rules.Erasure(op, true), rules.Erasure(op, false)}, saved.Size) != falls
}

func (g *reading) ask(k document.Key) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, open := g.open[k]; !open && !g.erased[k] {
		g.open[k] = question{}
	}
}

// standingOf says whether the state, or else an order among the first size entries, has one of the Marks of k.
func (g *reading) standingOf(saved Saved, k document.Key, marks []rules.Mark, size uint64) standing {
	if saved.Marked == nil {
		return g.ledger.ordered(k, marks, size)
	}
	return g.ledger.marked(saved.Marked, k, marks)
}

// askAboutCopies opens a question on each frame of pack n that has a listed document's hash.
// A round that was dropped leaves its documents behind, under indexes that no order can know.
func (r *Reconciler) askAboutCopies(g *reading, n uint64) error {
	keys, err := r.config.Documents.Keys(n)
	for _, k := range keys {
		g.mu.Lock()
		_, listed := g.hashes[k.Hash]
		g.mu.Unlock()
		if listed {
			g.ask(k)
		}
	}
	return err
}

// A Pass shows a Reconciler the entries of one segment.
type Pass struct {
	reconciler *Reconciler
	reading    *reading
	saved      Saved
	segment    uint64
}

// Begin starts a pass over segment n.
func (r *Reconciler) Begin(n uint64) *Pass {
	g, saved := r.begin()
	return &Pass{r, g, saved, n}
}

// Observe takes true entries, with nil for any that is missing.
func (p *Pass) Observe(first uint64, entries [][]byte) { p.reading.observe(p.saved, first, entries) }

// Finish says that all the segment's entries were shown. Settle then acts on them.
func (p *Pass) Finish() error {
	g := p.reading
	g.mu.Lock()
	if g.unread[p.segment] <= p.saved.Size {
		delete(g.unread, p.segment)
	}
	anyListed := len(g.hashes) > 0
	g.mu.Unlock()
	if !anyListed {
		return nil
	}
	return p.reconciler.askAboutCopies(g, p.segment)
}

// Excuses reports whether the node is whole without a document that no copy gives it.
func (r *Reconciler) Excuses(k document.Key) bool {
	g, saved := r.begin()
	return k.Index < saved.Size && g.ledger.Excuses(k, r.config.Log)
}

// Withholds reports whether the saved log may erase document k, given the entry at k's index. It does not wait for Settle.
func (r *Reconciler) Withholds(k document.Key, logged []byte) bool {
	g, saved := r.begin()
	return k.Index < saved.Size && g.standingOf(saved, k, Marks(saved.Chain, k, document.ParseUnlessRecord(logged)), saved.Size) != falls
}

// StandsIn reports whether a saved state that is later than the node's own erases document k, which has these Marks.
func (r *Reconciler) StandsIn(marked func(rules.Mark) bool, k document.Key, marks []rules.Mark) bool {
	g, _ := r.begin()
	return g.ledger.marked(marked, k, marks) == stands
}

// SetAside reports whether a recovery set aside all of the entry at index, and whether the node has the verdicts that decide.
func (r *Reconciler) SetAside(index uint64) (skipped, certain bool) {
	g, _ := r.begin()
	g.ledger.mu.Lock()
	defer g.ledger.mu.Unlock()
	return g.ledger.quarantine.has(index)
}

// InDoubt reports whether a document is withheld that is neither known nor alleged to be erased.
func (r *Reconciler) InDoubt() bool {
	g, saved := r.begin()
	g.mu.Lock()
	defer g.mu.Unlock()
	for k, q := range g.open {
		if r.config.Documents.Erased(k) && g.ledger.ordered(k, q.marks, saved.Size) != alleged {
			return true
		}
	}
	return false
}
