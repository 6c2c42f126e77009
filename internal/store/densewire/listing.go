package densewire

import (
	"context"
	"io"
	"net/http"
	"time"

	"meridian.example/cadastre/internal/base/fetch"
)

const (
	// listWait is how long a node's list holds up a reader, and listTime how long it may take at all.
	listWait, listTime = 2 * time.Second, 20 * time.Second
	// listLife is how long a list stands that lacks what is wanted. Mirrors add to theirs.
	listLife = time.Minute
	// agreeing is how many nodes must list a form, if so many answer. So no one node can choose
	// a wasteful form, and another can finish the download that it holds up.
	agreeing = 2
)

// A listing is one node's answer about one list. Its other fields may be read once done is closed.
type listing struct {
	asked time.Time
	done  chan struct{}
	forms map[[32]byte]Form
	// failed says that no server answered.
	failed bool
}

func (l *listing) isDone() bool {
	select {
	case <-l.done:
		return true
	default:
		return false
	}
}

// find returns the form of a chunk or piece, and the nodes that list it, or none.
func (c *Client) find(ctx context.Context, list string, plain [32]byte) (Form, []*node) {
	nodes := c.unbarred(c.nodes)
	listings := make([]*listing, len(nodes))
	for i, n := range nodes {
		listings[i] = c.listing(ctx, n, list, plain)
	}
	var best Form
	holders, present := map[Form][]*node{}, len(nodes)
	for i, l := range listings {
		if !c.await(ctx, nodes[i], l) {
			continue
		}
		if l.failed {
			present--
		}
		if form, isListed := l.forms[plain]; isListed {
			if holders[form] = append(holders[form], nodes[i]); len(holders[form]) > len(holders[best]) {
				best = form
			}
		}
	}
	if len(holders[best]) < min(agreeing, present) {
		return Form{}, nil
	}
	return best, holders[best]
}

// listing asks a node for a list, unless its last answer will do.
func (c *Client) listing(ctx context.Context, n *node, list string, plain [32]byte) *listing {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l := n.lists[list]; l != nil && (!l.isDone() || time.Since(l.asked) < listLife || l.forms[plain] != Form{}) {
		return l
	}
	l := &listing{asked: time.Now(), done: make(chan struct{}), forms: map[[32]byte]Form{}}
	n.lists[list] = l
	go func() {
		defer close(l.done)
		forms, err := ReadList(context.WithoutCancel(ctx), n.client, n.url, list) // Other readers share it.
		for _, f := range forms {
			l.forms[f.Plain] = f
		}
		l.failed = err != nil && !fetch.IsAbsent(err)
		c.mu.Lock()
		defer c.mu.Unlock()
		n.isLate = time.Since(l.asked) > listWait
	}()
	return l
}

// ReadList asks the mirror at a URL for a list.
func ReadList(ctx context.Context, client *http.Client, url, name string) ([]Form, error) {
	ctx, cancel := context.WithTimeout(ctx, listTime)
	defer cancel()
	body, err := fetch.Open(ctx, client, url+ListsPath+name)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	list, err := io.ReadAll(io.LimitReader(body, MaxListBytes+1))
	if err != nil {
		return nil, err
	}
	return ParseList(list)
}

// await reports whether a listing has come. A node that was late is not waited for again, until it has been prompt.
func (c *Client) await(ctx context.Context, n *node, l *listing) bool {
	c.mu.Lock()
	isLate := n.isLate
	c.mu.Unlock()
	if !isLate {
		select {
		case <-l.done:
		case <-ctx.Done():
		case <-time.After(time.Until(l.asked.Add(listWait))):
			c.mu.Lock()
			n.isLate = n.isLate || !l.isDone()
			c.mu.Unlock()
		}
	}
	return l.isDone()
}

// setAside empties some nodes' answers about a list, for its life. None of them gave a file that it
// names, as when they have coded a stride anew, and the next chunk must not wait for them as well.
func (c *Client) setAside(list string, nodes []*node) {
	empty := &listing{asked: time.Now(), done: make(chan struct{})}
	close(empty.done)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range nodes {
		n.lists[list] = empty
	}
}
