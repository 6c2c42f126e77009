package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/sig"
)

const (
	librarySessions = 6
	rawSessions     = 4
	mostUnderWay    = 8000
	trustee         = -2 // as a signer: three of the trustees
)

type load struct {
	*record
	options
	c        *cluster
	keys     [holders + 1]atomic.Pointer[sig.PrivateKey]
	former   [holders + 1]atomic.Pointer[sig.PrivateKey]
	sessions []*session
	readers  []*session // they ask only followers
	padder   *sig.PrivateKey
	sets     sets
	backups  []*backup
	exported checkpoint.Number

	noted, stateRoots sync.Map
	marks, underWay   atomic.Int64
	size              atomic.Uint64 // of the newest checkpoint in a receipt
	bulking           atomic.Bool
	still             atomic.Bool // no changes are sent

	changes   []*change // guarded by mu, as is the next
	documents []*stored
}

type change struct {
	*client.Change
	n int
}

// stored is a document that was saved.
type stored struct {
	index    uint64
	hash     entry.Hash
	text     string
	erasedAt atomic.Pointer[submit]
}

func newLoad(c *cluster, o options) *load {
	l := &load{record: &record{Faults: map[string]int{}, Attached: c.attached}, options: o, c: c}
	must(os.MkdirAll(c.path("answers"), 0o755))
	for i := range librarySessions + rawSessions {
		s := &session{name: fmt.Sprint("s", i), raw: i >= librarySessions, only: c.urls}
		if s.dir = c.path("memory", s.name); !s.raw {
			s.restart(c.trust)
		}
		l.sessions = append(l.sessions, s)
	}
	for i := range min(2, len(c.followers)) {
		s := &session{name: fmt.Sprint("reader", i), dir: c.path("memory", fmt.Sprint("reader", i))}
		for _, n := range c.followers {
			s.only = append(s.only, n.url())
		}
		s.restart(c.trust)
		l.readers = append(l.readers, s)
	}
	if o.nginx {
		s := &session{name: "balanced", dir: c.path("memory", "balanced"), only: []string{c.balance()}}
		s.restart(c.trust)
		l.readers = append(l.readers, s)
	}
	if l.Attached != nil {
		l.findStart()
	}
	l.setUp()
	l.setUpSets()
	if o.clerks {
		l.setUpClerks()
	}
	return l
}

func (l *load) first() *client.Client { return l.sessions[0].client.Load() }
func (l *load) anyLibrary() *session  { return l.sessions[skewed(librarySessions)] }
func (l *load) anyRaw() *session      { return l.sessions[librarySessions+rand.IntN(rawSessions)] }

func (l *load) anySession() *session {
	if rand.IntN(3) == 0 {
		return l.anyRaw()
	}
	return l.anyLibrary()
}

// key returns a holder's key. The pool's is the registrar's in c's epoch.
func (l *load) key(c *client.Client, holder int) *sig.PrivateKey {
	if holder != pool {
		return l.keys[holder].Load()
	}
	for _, contact := range c.Chain().Registrars().Contacts {
		if i := slices.IndexFunc(l.c.registrars, func(k *sig.PrivateKey) bool { return k.Public() == contact.Key }); i >= 0 {
			return l.c.registrars[i]
		}
	}
	return l.c.registrars[0] // An attached registry will refuse it.
}

func (l *load) register(kind string, draft *client.Change) *change {
	b := draft.Bytes()
	l.mu.Lock()
	defer l.mu.Unlock()
	c := &change{draft, len(l.changes)}
	l.changes, l.Sent = append(l.changes, c), append(l.Sent, &sent{c.n, kind, b})
	return c
}

func (l *load) sign(kind string, c *client.Client, head *client.Head, op entry.Op, signers []int, documents ...entry.Document) *change {
	draft := c.DraftAt(head, op, documents...)
	for i, holder := range signers {
		if holder == trustee {
			for _, k := range l.c.trustees[:3] {
				draft.Sign(k)
			}
		} else if !slices.Contains(signers[:i], holder) {
			draft.Sign(l.key(c, holder))
		}
	}
	return l.register(kind, draft)
}

// saved notes a change's first receipt.
func (l *load) saved(c *change, w *submit) {
	if w.At.Size > l.size.Load() {
		l.size.Store(w.At.Size)
	}
	for _, d := range c.Documents {
		add(l.record, &l.documents, &stored{index: w.Index, hash: d.Hash(), text: string(d.Content()[:24])})
	}
}

func (l *load) newDocument() entry.Document {
	size := rand.IntN(2000)
	if l.large > 0 && rand.Float64() < l.large {
		size = rand.IntN(entry.MaxDocument - 100)
	}
	return entry.NewDocument(append(fmt.Appendf(nil, "private-%016x", rand.Uint64()), make([]byte, size)...))
}

func (l *load) sale(c *client.Client, head *client.Head, from, to, first, last int, signers ...int) *change {
	evidence, kind := l.newDocument(), "order"
	op := &entry.Transfer{From: l.Holders[from], To: l.Holders[to], Range: numbers(first, last), Evidence: []entry.Hash{evidence.Hash()}}
	if signers == nil {
		signers, kind = []int{from, to, pool}, "sale"
	}
	return l.sign(kind, c, head, op, signers, evidence)
}

func (l *load) mark() entry.Fields {
	return entry.NewFields(map[string]string{"mark": fmt.Sprint("m", l.marks.Add(1))})
}

func (l *load) recordOp(action entry.Code, holder, cell int) entry.Op {
	r := numbers(cell, cell)
	return &entry.RecordOp{Action: action, Holder: l.Holders[holder], Name: entry.Name{Kind: entry.KindAssignment, Range: r}, Addresses: r, Fields: l.mark()}
}

// keeper is who holds a cell outside the market, and at first those in it.
func keeper(cell int) int {
	if cell >= bulkFrom || cell == marketCells || cell == marketCells+1 {
		return holders
	}
	return holders - cell/2%holders
}

func (l *load) saveAll(changes []*change) {
	for try := 0; ; try++ {
		submits := l.sendMany(l.sessions[0], nil, changes, try > 0)
		i := slices.IndexFunc(submits, func(w *submit) bool { return w.Outcome != "saved" })
		if i < 0 {
			return
		} else if try == 5 {
			giveUp("setting up: %s", submits[i].Why)
		}
	}
}

func (l *load) refresh(c *client.Client) *client.Head {
	for try := 0; ; try++ {
		head, err := c.Refresh(context.Background())
		if err == nil {
			return head
		} else if try == 20 {
			giveUp("no checkpoint: %v", err)
		}
	}
}

func (l *load) setUp() {
	c := l.first()
	l.refresh(c)
	l.Holders = []entry.HolderID{entry.Pool}
	batch := []*change{l.sign("set-up", c, c.Head(), &entry.AddNumbers{Range: numbers(0, cells-1)}, []int{pool})}
	for h := 1; h <= holders; h++ {
		key := sig.GenerateKey()
		l.keys[h].Store(key)
		enrol := l.sign("set-up", c, c.Head(), &entry.Enrol{
			Fields:     entry.NewFields(map[string]string{entry.FieldHandle: fmt.Sprint(handles, h)}),
			Setup:      entry.Setup{Contacts: []entry.Contact{{Key: key.Public(), Roles: entry.AllRoles}}, TransferThreshold: 1, ManageThreshold: 1},
			LastResort: true,
		}, []int{h, pool})
		batch, l.Holders = append(batch, enrol), append(l.Holders, enrol.ID())
	}
	l.saveAll(batch)
	batch = nil
	for cell := marketCells / 2; cell < cells; cell += 2 { // the busiest blocks start in the pool
		batch = append(batch, l.sale(c, c.Head(), pool, keeper(cell), cell, cell+1))
	}
	l.saveAll(batch)
	batch = nil
	for cell := marketCells; cell < cells; cell++ {
		batch = append(batch, l.sign("set-up", c, c.Head(), l.recordOp(entry.CodeCreateRecord, keeper(cell), cell), []int{keeper(cell)}))
	}
	l.saveAll(batch)
	for _, s := range l.sessions[:librarySessions] {
		l.refresh(s.client.Load())
	}
}

// run sends the load until ctx ends, and waits for the last outcome.
func (l *load) run(ctx context.Context) {
	var all sync.WaitGroup
	for _, replica := range l.c.replicas {
		all.Go(func() { l.watch(ctx, replica) })
	}
	for _, follower := range l.c.followers {
		all.Go(func() { l.watch(ctx, follower) })
		all.Go(func() { l.watchFollower(ctx, follower) })
	}
	if l.clerks {
		l.runClerks(ctx, &all)
	}
	if l.staff {
		l.runStaff(ctx, &all)
	}
	all.Go(func() { timeSelf(ctx) })
	all.Go(func() { l.watchCosigners(ctx) })
	all.Go(func() { l.keepWatching(ctx) })
	all.Go(func() { l.keepAskingForExcerpts(ctx) })
	if l.Attached == nil {
		all.Go(func() { l.keepStartingWatches(ctx) })
	}
	for _, n := range l.c.followers {
		all.Go(func() { l.keepReadingAtoms(ctx, n) })
	}
	for i := range l.setters {
		all.Go(func() { l.setter(ctx, i) })
	}
	if l.histories > 0 {
		all.Go(func() { l.arrive(ctx, &all, l.anyHistory, func(int64) float64 { return l.histories }) })
	}
	// Of every 20 s, two carry four times the updates and two a quarter.
	burst := func(t int64) float64 { return [10]float64{1, 1, 1, 4, .25, 1, 1, 1, 1, 1}[t/2e9%10] }
	all.Go(func() { l.arrive(ctx, &all, l.update, func(t int64) float64 { return l.updates * burst(t) }) })
	all.Go(func() { l.arrive(ctx, &all, l.anyRead, func(int64) float64 { return l.lookups }) })
	for h := 1; h <= busyHolders; h++ {
		all.Go(func() { l.member(ctx, h) })
	}
	all.Go(func() {
		for ctx.Err() == nil {
			if l.bulking.Load() && !l.still.Load() && l.size.Load() < l.most {
				l.bulk(200 + rand.IntN(1800))
			}
			waitAbout(0, .3)
		}
	})
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(5 * time.Second):
			l.sessions[rand.IntN(librarySessions)].restart(l.c.trust)
		}
	}
	all.Wait()
}

// bulk sends many edits in one request.
func (l *load) bulk(count int) { l.bulkIn(count, rand.IntN(4)) }

// bulkIn edits one quarter of the cells.
func (l *load) bulkIn(count, part int) {
	l.sendMany(l.anySession(), anyOf(l.c.replicas), l.edits(count, part), false)
}

func (l *load) edits(count, part int) []*change {
	c := l.first()
	head := c.Head()
	var batch []*change
	for range count {
		batch = append(batch, l.sign("bulk", c, head, l.recordOp(entry.CodeEditRecord, holders, bulkFrom+32*part+skewed(32)), []int{holders}))
	}
	return batch
}

// fillTo brings the log to about a size, and exactly to it if nothing else writes.
func (l *load) fillTo(size uint64) {
	for start := time.Now(); l.size.Load()+1 < size && time.Since(start) < 10*time.Minute; {
		if size-l.size.Load() < 12000 {
			l.bulk(int(min(1500, size-l.size.Load()-1)))
			continue
		}
		var all sync.WaitGroup
		for part := range 4 {
			all.Go(func() { l.bulkIn(2000, part) })
		}
		all.Wait()
	}
}

// arrive starts calls at Poisson times, whatever became of the earlier ones.
func (l *load) arrive(ctx context.Context, all *sync.WaitGroup, do func(), rate func(int64) float64) {
	for next := now(); ctx.Err() == nil; next += int64(rand.ExpFloat64() * 1e9 / rate(next)) {
		time.Sleep(time.Duration(next - now()))
		if l.underWay.Load() < mostUnderWay {
			l.underWay.Add(1)
			all.Go(func() { do(); l.underWay.Add(-1) })
		}
	}
}

func cellRead(kind string, cell int) *read {
	r := numbers(cell, cell)
	return &read{Kind: kind, Cell: cell, Query: r.Family.Format(r.First.Next())}
}

func (l *load) anyRead() {
	cell, s := marketCells+skewed(cells-marketCells), l.anyReader()
	if rand.IntN(5) < 2 {
		cell = skewed(marketCells)
	}
	r := &read{Cell: -1, Of: 1 + rand.IntN(holders)}
	switch p := rand.IntN(100); {
	case p < 64:
		r = cellRead("cell", cell)
	case p < 65:
		r.Kind, r.Query = "market", numbers(0, marketCells-1).String()+" limit=1000"
	case p < 66:
		r.Kind, r.Query = "holdings", "holdings:"+l.Holders[r.Of].String()+" limit=1000"
	case p < 74:
		r.Of = 1 + rand.IntN(busyHolders)
		r.Kind, r.Query = "holder", fmt.Sprint("holder:", handles, r.Of)
	case p < 80:
		r = cellRead("rdap", cell)
	case p < 86:
		r = cellRead("whois", cell)
		flagged := &read{Kind: "whois", Cell: cell, Query: numbers(cell, cell).String(), Flag: pick([]string{"-L", "-L", "-l", "-x"})}
		defer l.ask(s, flagged)
	case p < 89:
		if r.Query = "holder:" + l.Holders[r.Of].String(); p < 88 {
			r = cellRead("", cell)
		}
		if r.Kind, r.Before = "history", history.Newest; rand.IntN(2) == 0 {
			r.Before = 1 + l.anyIndex()
		}
	case p < 92:
		r.Kind, r.Index, s = "entry", l.anyIndex(), l.anyRaw()
	default:
		l.mu.Lock()
		d := l.documents[len(l.documents)-1-skewed(len(l.documents))]
		l.mu.Unlock()
		if r, s = documentRead(d, checkpoint.Number{}), l.anyRaw(); p == 99 {
			r.Of = stranger
		}
	}
	l.ask(s, r)
}

func (l *load) anyIndex() uint64 { return l.Before.Size + rand.Uint64N(l.size.Load()-l.Before.Size) }

func (l *load) anyReader() *session {
	if len(l.readers) > 0 && rand.IntN(8) == 0 {
		return pick(l.readers)
	}
	return l.anySession()
}

// historyRead asks about busy and quiet blocks and holders, from the newest entry or from any.
func (l *load) historyRead() *read {
	r := cellRead("history", pick([]int{skewed(cells), rand.IntN(cells), bulkFrom + skewed(32)}))
	if rand.IntN(4) == 0 {
		r = &read{Kind: "history", Cell: -1, Of: 1 + rand.IntN(holders)}
		r.Query = "holder:" + l.Holders[r.Of].String()
	}
	if r.Before = history.Newest; rand.IntN(2) == 0 {
		r.Before = 1 + l.anyIndex()
	}
	return r
}

func (l *load) anyHistory() { l.ask(l.anyReader(), l.historyRead()) }

func documentRead(d *stored, floor checkpoint.Number) *read {
	return &read{Call: Call{Min: floor}, Kind: "document", Query: fmt.Sprint("of entry ", d.index), Index: d.index, Hash: d.hash}
}

func (l *load) update() {
	if l.still.Load() {
		return
	}
	s := l.anySession()
	author := s
	if s.raw {
		author = l.anyLibrary()
	}
	c, at := author.client.Load(), anyOf(l.c.replicas)
	head := c.Head()
	cell := marketCells + rand.IntN(bulkFrom-marketCells)
	if rand.IntN(3) == 0 {
		cell = marketCells + skewed(bulkFrom-marketCells)
	}
	edit := l.recordOp(entry.CodeEditRecord, keeper(cell), cell)
	switch p := rand.IntN(100); {
	case p < 6:
		l.send(s, at, l.route(c, head, keeper(cell), cell), false)
	case p < 8:
		l.enquire(l.anyRaw(), at, l.sign("enquired", c, head, edit, []int{keeper(cell)}))
	case p < 70:
		if w := l.send(s, at, l.sign("edit", c, head, edit, []int{keeper(cell)}), false); w.Outcome == "saved" && p < 20 {
			l.ask(s, cellRead("cell", cell))
		}
	case p < 72:
		twice := l.sign("twice", c, head, edit, []int{keeper(cell)})
		l.race(twice, twice)
	case p < 76: // another's key, a false signature, or a key that was removed
		draft, key := c.DraftAt(head, edit), l.key(c, keeper(cell)%holders+1)
		if old := l.former[keeper(cell)].Load(); old != nil && p > 73 {
			key = old
		}
		if draft.Sign(key); p == 72 {
			draft.Signatures[0].Key = l.key(c, keeper(cell)).Public()
		}
		l.send(s, at, l.register("bad", draft), false)
	case p < 88:
		l.mu.Lock()
		earlier := l.changes[len(l.changes)-1-skewed(len(l.changes))]
		if p < 79 {
			earlier = pick(l.changes)
		}
		kind := l.Sent[earlier.n].Kind
		l.mu.Unlock()
		if kind == "enquired" || p == 87 {
			l.enquire(l.anyRaw(), at, earlier)
		} else {
			l.send(s, at, earlier, true)
		}
	default:
		l.trade(author)
	}
}

// trade looks a block up, and then races its sale with another, a description, an order or its withdrawal.
func (l *load) trade(s *session) {
	cell := skewed(marketCells)
	r := cellRead("cell", cell)
	head := l.ask(s, r)
	if head == nil || len(r.Saw.Spans) != 1 || r.Saw.Spans[0][2] == stranger {
		return
	}
	c, seller := s.client.Load(), r.Saw.Spans[0][2]
	buyer := func() int { return (seller + 1 + rand.IntN(holders)) % (holders + 1) }
	one := l.sale(c, head, seller, buyer(), cell, cell)
	kinds := 12
	if seller == pool { // which has no routes
		kinds = 8
	}
	switch rand.IntN(kinds) {
	case 8, 9:
		l.race(one, l.route(c, head, seller, cell))
	case 10, 11:
		l.send(s, nil, l.route(c, head, seller, cell), false)
	case 0, 1:
		l.race(one, l.sign("describe", c, head, l.recordOp(entry.CodeCreateRecord, seller, cell), []int{seller}))
	case 2:
		l.race(one, l.sale(c, head, seller, buyer(), cell&^1, cell|1))
	case 3:
		l.race(one, l.sale(c, head, seller, buyer(), cell, cell, trustee))
	case 4:
		l.race(one, l.sign("withdraw", c, head, &entry.Withdraw{Holder: l.Holders[seller], Transfer: one.ID()}, []int{seller}))
	case 5:
		d := l.newDocument()
		l.race(one, l.sign("evidence", c, head, &entry.AddEvidence{Holder: l.Holders[seller], Range: numbers(cell, cell), Document: d.Hash()}, []int{seller}, d))
	default:
		l.race(one, l.sale(c, head, seller, buyer(), cell, cell))
	}
}

// race sends two changes to different replicas at once.
func (l *load) race(a, b *change) {
	order := shuffled(inUse(l.c.replicas))
	var both sync.WaitGroup
	both.Go(func() { l.send(l.anyRaw(), order[0], a, false) })
	both.Go(func() { l.send(l.anySession(), order[len(order)-1], b, a == b) })
	both.Wait()
}

// member changes one holder's keys, fields and personal data, one step after another.
func (l *load) member(ctx context.Context, h int) {
	s, id := l.sessions[h%librarySessions], l.Holders[h]
	// do sends a change until it is saved or refused for good, and returns its receipt or nil.
	do := func(kind string, op entry.Op, signer int, documents ...entry.Document) *submit {
		c := s.client.Load()
		one := l.sign(kind, c, c.Head(), op, []int{signer}, documents...)
		for try := 0; try < 8 && ctx.Err() == nil && !l.still.Load(); try++ {
			w := l.send(s, nil, one, try > 0)
			if w.Outcome == "saved" && !w.SetAside {
				if try > 0 {
					l.saved(one, w)
				}
				return w
			} else if w.Outcome != "unknown" && !w.Retry {
				break
			}
			wait(.3)
		}
		return nil
	}
	for ; ctx.Err() == nil; waitAbout(0, 2) {
		r := &read{Kind: "holder", Query: fmt.Sprint("holder:", handles, h), Cell: -1, Of: h}
		if l.still.Load() || l.ask(s, r) == nil {
			continue
		}
		old, next := l.keys[h].Load(), sig.GenerateKey()
		switch p := rand.IntN(10); {
		case p == 0 || !slices.Contains(r.Saw.Contacts, old.Public()):
			if do("replace", &entry.BindKeys{Bindings: []entry.Binding{{Holder: id}, {Holder: id, Key: next.Public()}}}, trustee) != nil {
				l.keys[h].Store(next)
				l.former[h].Store(old)
			}
		case p < 3:
			if do("add-key", &entry.AddContact{Holder: id, Contact: entry.Contact{Key: next.Public(), Roles: entry.AllRoles}}, h) != nil {
				l.keys[h].Store(next)
				do("remove-key", &entry.RemoveContact{Holder: id, Key: old.Public()}, h)
				l.former[h].Store(old)
			}
		case p < 5:
			do("fields", &entry.SetFields{Holder: id, Fields: l.mark()}, h)
		default:
			d := l.newDocument()
			w := do("details", &entry.SetDetails{Holder: id, Key: old.Public(), Details: d.Hash()}, h, d)
			if w == nil {
				continue
			}
			l.mu.Lock()
			doc := l.documents[slices.IndexFunc(l.documents, func(s *stored) bool { return s.hash == d.Hash() })]
			l.mu.Unlock()
			l.ask(l.anyRaw(), documentRead(doc, w.At))
			if p == 5 {
				continue
			}
			waitAbout(0, 1.5)
			if w = do("erase", &entry.Erase{Holder: id, Index: w.Index, Document: d.Hash()}, pick([]int{h, h, trustee})); w != nil {
				doc.erasedAt.Store(w)
				for range 3 {
					l.ask(l.anyRaw(), documentRead(doc, w.At))
				}
			}
		}
	}
}
