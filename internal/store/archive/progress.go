package archive

import (
	"sync"
)

// progress is what Maintain has been asked to check, and whether the archive is complete.
// Operators discard other copies on that word, so whatever may make it untrue clears it at once.
type progress struct {
	wake chan struct{} // tells Maintain of a request

	mu sync.Mutex
	// all and some are the segments that Maintain has yet to hear of.
	all  bool
	some map[uint64]bool
	// expected counts the callers that are adding entries without their documents.
	expected int
	// checked says that Maintain has nothing due, and nothing that failed.
	checked bool
	filled  bool
	// announced says that the log has called the archive complete, and nothing has stood against that since.
	announced bool
}

// take hands Maintain the requests.
func (p *progress) take() (all bool, some map[uint64]bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	all, some = p.all, p.some
	p.all, p.some = false, nil
	p.checked = p.checked && !all && len(some) == 0
	return all, some
}

func (p *progress) setChecked(checked bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.checked = checked
	p.filled, p.announced = p.filled && checked, p.announced && checked
}

// request changes what is asked of Maintain.
func (p *progress) request(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
	p.filled, p.announced = false, false
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

func (p *progress) recheckAll() { p.request(func() { p.all = true }) }

func (p *progress) recheckSegment(n uint64) {
	p.request(func() {
		if p.some == nil {
			p.some = map[uint64]bool{}
		}
		p.some[n] = true
	})
}

func (p *progress) expectEntries() (done func()) {
	p.request(func() { p.expected++ })
	return func() {
		p.request(func() {
			p.expected--
			p.all = true
		})
	}
}

// Recheck makes Maintain check everything again. Until it has, the archive is not Complete.
func (a *Archive) Recheck() { a.progress.recheckAll() }

// reportDamage has segment n checked, since a read met damage in it.
func (a *Archive) reportDamage(n uint64) {
	if a.Incomplete() > 0 {
		// No copy may have it. Maintain then keeps to its own pauses, however often it is read.
		a.Log.ReportDamage(n)
		return
	}
	a.progress.recheckSegment(n)
}

// ExpectEntries says that entries are coming without their documents. The archive is not
// Complete until done is called, and Maintain has checked everything after that.
func (a *Archive) ExpectEntries() (done func()) { return a.ExpectEntriesFrom(a.Log.Size()) }

// ExpectEntriesFrom is ExpectEntries for entries that may take the place of the log's last.
func (a *Archive) ExpectEntriesFrom(first uint64) (done func()) {
	done = a.progress.expectEntries()
	a.filling.begin(first)
	return done
}

// Filled reports whether Maintain has checked every segment since the start, and since
// any catch-up or sign of damage, and found or fetched all their entries and documents.
func (a *Archive) Filled() bool {
	a.progress.mu.Lock()
	defer a.progress.mu.Unlock()
	return a.progress.filled && len(a.Log.Damaged()) == 0
}

// Complete reports whether the archive is Filled, and its node lacks nothing else.
func (a *Archive) Complete() bool { return a.Filled() && !a.nodeLacks() }

func (a *Archive) nodeLacks() bool { return a.opts.Lacks != nil && a.opts.Lacks() }

// reviewProgress calls the archive complete if nothing stands against that.
func (a *Archive) reviewProgress() {
	inDoubt := a.erasures != nil && a.erasures.InDoubt()
	lacks, p := a.nodeLacks(), &a.progress
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.checked && !p.all && len(p.some) == 0 && p.expected == 0 && !inDoubt && !p.filled {
		p.filled = true
		a.filling.end()
		a.others.release()
	}
	complete := p.filled && !lacks
	if complete && !p.announced {
		a.opts.Logger.Info("the archive is complete", "dir", a.Dir)
	}
	p.announced = complete
}
