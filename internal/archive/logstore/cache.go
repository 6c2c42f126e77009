package logstore

import (
	"sync"

	"meridian.example/cadastre/internal/merkle"
)

// cacheGeneration bounds a cache at twice this many pyramids of 16 KiB.
const cacheGeneration = 512

// A cache keeps the recently used insides of tiles and chunks. Each is filed
// under its top node, hash included, so that it cannot outlive a branch.
type cache struct {
	mu         sync.Mutex
	young, old map[merkle.Subtree]*merkle.Pyramid
	cleared    int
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
