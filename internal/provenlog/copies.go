package provenlog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/owncopy"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Sources says where to look for the log. None of it is trusted.
type Sources struct {
	// Locations are the directories of replicas, mirrors, backups and seeds, and
	// the URLs of replicas and mirrors.
	Locations []string
	// Shown has the checkpoint that a location has just shown, if that is known.
	Shown map[string]checkpoint.Number
	// Attached are directories on workers.
	Attached []archive.Attached
	Receipts []*receipt.Receipt
	// Certificates are earlier recoveries', for what those quarantined, and the right edges of their heads.
	Certificates []*certificate.Certificate
	// Verdicts are the paths of the lists that such certificates leave out.
	Verdicts []string
	// SkipMirrors names mirrors whose answers count, but whose copies are not read.
	SkipMirrors []string
	// Key, a trustee's or the log's, lets a URL serve documents. It may be nil.
	Key *sig.PrivateKey
	// SpareKey, unless nil, is tried at a URL that refuses Key.
	SpareKey *sig.PrivateKey
	// Patient gives nodes patientTimeout to open, and not openTimeout.
	Patient bool
	// OwnCopy, if set, is a directory that keeps what nodes give, and is read before them.
	// CopyLocal says how much it keeps of what directories give.
	OwnCopy   string
	CopyLocal LocalCopying
	// Searches, if set, spares each opening of these sources the long searches of those before it.
	Searches *stitch.Searches
	// Liars, if set, spares it the false chunks of a node that has sent one to those.
	Liars *Liars
}

// Liars are the nodes that have sent a false chunk. They are asked only for what no other gives. The zero value is ready.
type Liars struct{ byName sync.Map }

// flagOf returns a new one if l is nil.
func (l *Liars) flagOf(name string) *atomic.Bool {
	if l == nil {
		return new(atomic.Bool)
	}
	flag, _ := l.byName.LoadOrStore(name, new(atomic.Bool))
	return flag.(*atomic.Bool)
}

// Check catches a mistyped directory, which would otherwise pass for a lost copy, and a mistyped limit on the own copy.
func (s Sources) Check() error {
	for _, location := range s.Locations {
		if archive.IsURL(location) {
			continue
		}
		if info, err := os.Stat(location); err != nil || !info.IsDir() {
			return errors.Join(fmt.Errorf("the source %s is not a directory or a URL", location), err)
		}
	}
	return owncopy.CheckLimit()
}

// Copies are the sources, opened. Each is as long as it was then.
type Copies struct {
	// Pool holds the open copies in order, any own copy, and then what receipts and records give.
	Pool *stitch.Pool

	// Opened are the copies that opened, and Failed the others.
	Opened []*Source
	Failed []Failure
	// Unopened are those that may hold anything, for all that is known.
	Unopened []Failure
	// NoLog are the URLs among them that answered with something else.
	NoLog []string
	// Notes are the checkpoints that the copies, tails and receipts show, unverified.
	Notes []*checkpoint.Signed
	// Given is what was opened.
	Given Sources

	chain *trust.Chain // nil after OpenAround
	own   *keeper      // nil without an own copy
}

// IsForeign reports whether an open copy shows the founding record of another registry.
func (c *Copies) IsForeign(src *Source) bool {
	return c.chain != nil && archive.OfOtherRegistry(src.Records(), c.chain)
}

// How long a node may take to say what it holds: while another source may do, and
// before anything is called missing.
const (
	openTimeout    = 3 * time.Second
	patientTimeout = 30 * time.Second
)

// Open opens the sources, directories before URLs, and only reads them.
func (s Sources) Open(ctx context.Context, chain *trust.Chain) *Copies {
	return s.open(ctx, chain, fromRecords(chain), Lost(chain.Records(0)...))
}

// OpenAround is Open for those who have no chain, but know what was given up.
func (s Sources) OpenAround(ctx context.Context, lost merkle.Holes) *Copies {
	known := stitch.NewSparse("records")
	for _, h := range lost {
		known.AddHash(stitch.SpanOf(h), h.Hash)
	}
	s.Key, s.SpareKey = nil, nil
	return s.open(ctx, nil, known, lost)
}

// Prove returns the log with this head, less what the trustees gave up, or nil if
// the copies do not hold its hashes.
func (c *Copies) Prove(head checkpoint.Tree, lost merkle.Holes) *Log {
	tree := c.Pool.Prove(head.Size, head.Root, stitch.Exhaustive)
	if tree == nil {
		return nil
	}
	return NewLog(tree, lost)
}

// open needs a chain only if there is a Key.
func (s Sources) open(ctx context.Context, chain *trust.Chain, known stitch.Source, givenUp merkle.Holes) *Copies {
	ctx = fetch.Share(ctx)
	c := &Copies{Given: s, chain: chain}
	tails, archives := c.readTails()
	var locations []string
	attached := map[string]archive.Attached{}
	add := func(urls bool) {
		for _, location := range archives {
			if archive.IsURL(location) == urls && !slices.Contains(locations, location) {
				locations = append(locations, location)
			}
		}
	}
	// Sources are tried in this order, so the quickest come first.
	add(false)
	for _, a := range s.Attached {
		locations = append(locations, a.Name)
		attached[a.Name] = a
	}
	add(true)
	opened, errs := make([]*archive.Copy, len(locations)), make([]error, len(locations))
	timeout := openTimeout
	if s.Patient {
		timeout = patientTimeout
	}
	var wg sync.WaitGroup
	for i, location := range locations {
		wg.Go(func() {
			if a, ok := attached[location]; ok { // its client knows a slow worker from a dead one
				opened[i], errs[i] = a.Open(ctx)
				return
			}
			errs[i] = unlessFrozen(func() (err error) {
				// The copy goes on using ctx, so only the opening is timed.
				ctx, cancel := context.WithCancelCause(ctx)
				defer time.AfterFunc(timeout, func() { cancel(errors.New("it did not answer in time")) }).Stop()
				opened[i], err = archive.OpenShown(ctx, chain, location, s.Key, s.Shown[location].Size)
				return err
			})
		})
	}
	wg.Wait()
	var pool []stitch.Source
	for i, cp := range opened {
		if errs[i] != nil {
			c.Failed = append(c.Failed, Failure{locations[i], errs[i].Error()})
			if errors.Is(errs[i], tiles.ErrNoLog) {
				c.NoLog = append(c.NoLog, locations[i])
			}
			if LeavesUnread(locations[i], errs[i]) {
				c.Unopened = append(c.Unopened, Failure{locations[i], errs[i].Error()})
			}
			continue
		}
		cp.SetSpareKey(s.SpareKey)
		src := NewSource(ctx, cp)
		src.lied = s.Liars.flagOf(cp.Name)
		c.Opened, pool = append(c.Opened, src), append(pool, src)
		for _, note := range append(cp.Checkpoints(), cp.Witnessed()) {
			if signed, err := checkpoint.Parse(note); err == nil {
				c.Notes = append(c.Notes, signed)
			}
		}
	}
	if s.OwnCopy != "" {
		c.own = newKeeper(s, c.Opened)
		pool = append(pool, c.own)
	}
	for _, r := range s.Receipts {
		c.Notes = append(c.Notes, r.Checkpoint)
	}
	c.Pool = stitch.NewPool(ctx, slices.Concat(pool, tails, []stitch.Source{fromReceipts(s.Receipts), fromCertificates(s.Certificates), known})...)
	c.Pool.NewMender, c.Pool.GivenUp, c.Pool.Sound = newMenders(ctx, pool), givenUp, isSound
	c.Pool.Rescue, c.Pool.Proven = newRescue(ctx, pool, givenUp), c.own.keepRead
	c.Pool.Searches = s.Searches
	return c
}

// Locations lists the copies that opened, by absolute path or URL.
func (c *Copies) Locations() []string {
	var all []string
	for _, src := range c.Opened {
		if src.IsAttached() { // only a worker can read it
			continue
		}
		location := src.Name()
		if path, err := filepath.Abs(location); err == nil && !src.Remote {
			location = path
		}
		all = append(all, location)
	}
	return all
}

// Extend adds to a chain any later records that directories and receipts hold.
func (s Sources) Extend(chain *trust.Chain) *trust.Chain {
	var records []*trust.Record
	for _, r := range s.Receipts {
		records = append(records, r.Records...)
	}
	for _, location := range s.Locations {
		if !archive.IsURL(location) {
			records = append(records, archive.ParseRecords(archive.ReadRecords(location))...)
		}
	}
	chain, _ = chain.Salvage(records...) // a record that does not follow is only a suspect's claim
	return chain
}

// isSound reports false for a change that does not parse, or has a signature that does not hold.
func isSound(b []byte) bool {
	if entry.TypeOf(b) != entry.TypeChange {
		return true
	}
	change, err := entry.ParseChange(b)
	if err != nil {
		return false
	}
	id := change.ID()
	return !slices.ContainsFunc(change.Signatures, func(s entry.Signature) bool { return !sig.Verify(s.Key, id, s.Value) })
}

func fromReceipts(receipts []*receipt.Receipt) stitch.Source {
	s := stitch.NewSparse("receipts")
	for _, r := range receipts {
		if r.Checkpoint.Includes(r.Index, r.Entry, r.Proof) == nil {
			s.AddEntries(r.Index, r.Entry)
			s.AddPath(r.Index, r.Checkpoint.Size, r.Proof)
		}
	}
	return s
}

// fromCertificates holds the hashes that it takes to append to each recovery's head, which every copy may end before.
func fromCertificates(certificates []*certificate.Certificate) stitch.Source {
	s := stitch.NewSparse("certificates")
	for _, c := range certificates {
		if len(c.Records) == 0 {
			continue
		}
		record := c.Records[len(c.Records)-1]
		if _, err := certificate.Opening(record, c.Edge); err == nil {
			s.AddEdge(record.Head.Size, c.Edge)
		}
	}
	return s
}

// fromRecords holds what the chain itself says of the log. An attempt that was
// cut short may have shown its record to witnesses and left it in no copy.
func fromRecords(chain *trust.Chain) stitch.Source {
	s := stitch.NewSparse("records")
	for _, e := range chain.Epochs() {
		entries := entry.EpochParts(e.Record.Marshal())
		if e.Record.Kind == trust.Recovery {
			entries = append(entries, entry.Seal(e.Record.StateRoot))
		}
		s.AddEntries(e.Record.Head.Size, entries...)
		s.AddEdge(e.Record.Head.Size, e.Record.Edge)
		for _, h := range e.Record.Lost {
			s.AddHash(stitch.Span{First: h.First, End: h.End}, h.Hash)
		}
	}
	return s
}
