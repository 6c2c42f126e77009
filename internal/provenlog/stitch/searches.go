package stitch

import (
	"fmt"
	"sync"
)

// Searches remembers how those searches ended that needed landmarks, for a later pool of the same sources.
// One can take minutes, and a recovery opens its sources before its fence and again while writes are stopped.
// A source may be mended at any time, so keep it for one attempt only. A nil *Searches remembers nothing.
type Searches struct{ ended sync.Map }

type searchKey struct {
	node Span
	want Hash
}

type endedSearch struct {
	// among says what each source had of the node.
	among    string
	children [2]Hash
	ok       bool
	// crowded is where some mixture went untried, if anywhere.
	crowded Span
}

// among leaves out the reader's own copy, which gains only what the others have given.
func (p *Pool) among(s Span) (sources string) {
	for _, src := range p.sources {
		if placeOf(src) != Own {
			sources += fmt.Sprintf("%q %d\n", src.Name(), min(src.Size(), s.End))
		}
	}
	return sources
}

func (p *Pool) remember(s Span, want Hash, ended endedSearch) {
	if p.Searches != nil && p.ctx.Err() == nil {
		ended.among = p.among(s)
		p.Searches.ended.Store(searchKey{s, want}, ended)
	}
}

func (p *Pool) recall(s Span, want Hash) (_ endedSearch, isKnown bool) {
	if p.Searches == nil {
		return endedSearch{}, false
	}
	ended, isKnown := p.Searches.ended.Load(searchKey{s, want})
	if !isKnown || ended.(endedSearch).among != p.among(s) {
		return endedSearch{}, false
	}
	return ended.(endedSearch), true
}
