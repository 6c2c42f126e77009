package batch

import (
	"sync"

	"meridian.example/cadastre/internal/crypto/batch/curve"
)

// A Group is what the verifiers of one log share, each on its own goroutine. It saves
// time and memory, and changes no verdict. The zero value is ready to use.
type Group struct {
	mu    sync.Mutex
	keys  *keyCache
	spare []*keySum
}

// A keySum is the working memory for the keys' terms of a sum. With 50,000 keys
// that is 20 MiB, which a verifier needs for a tenth of its time.
type keySum struct {
	curve  curve.Workspace
	joined []line
	terms  []curve.Term
}

// New returns an empty Verifier, which is in no group if g is nil.
func (g *Group) New() *Verifier {
	v := New()
	if g == nil {
		return v
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.keys == nil {
		g.keys = new(keyCache)
	}
	v.group, v.keys.cache = g, g.keys
	return v
}

func (g *Group) borrowSum() *keySum {
	g.mu.Lock()
	defer g.mu.Unlock()
	last := len(g.spare) - 1
	if last < 0 {
		return new(keySum)
	}
	sum := g.spare[last]
	g.spare = g.spare[:last]
	return sum
}

func (g *Group) giveBack(sum *keySum) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.spare = append(g.spare, sum)
}
