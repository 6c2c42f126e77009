package logstore

import (
	"sync"

	"meridian.example/cadastre/internal/crypto/merkle"
)

// cacheGeneration bounds a cache at twice this many pyramids of 16 KiB.
const cacheGeneration = 512

// A cache keeps the recently used insides of tiles and chunks. Each is filed
// under its top node, hash included, so that it cannot outlive a branch.
type cache struct {
	mu         sync.Mutex
	young, old map[merkle.Subtree]*merkle.Pyramid
	cleared    int

	// Loads that wait for a peer have turns of their own, since that peer may be waiting for this disk.
	fromDisk, fromPeers tileTurns
}

// maxHashing bounds the tiles that are read at once for their hashes. Anyone can ask for a hash, and a tile can take 16 MiB.
const maxHashing = 8

// tileTurns are maxHashing turns. The zero value has them all free.
type tileTurns struct {
	made  sync.Once
	taken chan struct{}
}

// getInTurn is get for a load that needs one of the turns.
func (c *cache) getInTurn(top merkle.Subtree, turns *tileTurns, load func() (*merkle.Pyramid, error)) (*merkle.Pyramid, error) {
	return c.get(top, func() (*merkle.Pyramid, error) {
		turns.made.Do(func() { turns.taken = make(chan struct{}, maxHashing) })
		turns.taken <- struct{}{}
		defer func() { <-turns.taken }()
		return c.get(top, load) // An earlier turn may have loaded it.
	})
}

// clear drops all that is kept, or is being loaded.
func (c *cache) clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.young, c.old = nil, nil
	c.cleared++
}

func (c *cache) get(top merkle.Subtree, load func() (*merkle.Pyramid, error)) (*merkle.Pyramid, error) {
	c.mu.Lock()
	cleared := c.cleared
	p, young := c.young[top]
	if !young {
		p = c.old[top]
	}
	c.mu.Unlock()
	if young {
		return p, nil
	}
	if p == nil {
		var err error
		if p, err = load(); err != nil {
			return nil, err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cleared != cleared {
		return p, nil
	}
	if c.young == nil || len(c.young) == cacheGeneration {
		c.young, c.old = map[merkle.Subtree]*merkle.Pyramid{}, c.young
	}
	c.young[top] = p
	return p, nil
}
