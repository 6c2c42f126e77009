// Package peer is the private network of a registry's replicas.
//
// Every replica and every operator is known by one Ed25519 key. Connections
// use mutual TLS 1.3, and each side checks the other's key against its list, so
// there is no certificate authority and no dependence on clocks.
//
// A replica's number is its place in the list, from 1. The number outlives the
// machine: [Group.Replace] gives a place to a new key and locks the old one out.
package peer

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"meridian.example/cadastre/sig"
)

// A Member is a replica's key and the address of its private listener.
type Member struct {
	Key  sig.PublicKey `json:"key"`
	Addr string        `json:"address"`
}

// ParseMember reads KEY@HOST:PORT.
func ParseMember(text string) (Member, error) {
	keyText, addr, _ := strings.Cut(strings.TrimSpace(text), "@")
	if _, _, err := net.SplitHostPort(addr); err != nil {
		return Member{}, fmt.Errorf("%q: write it as PUBLIC-KEY@HOST:PORT", text)
	}
	key, err := sig.ParsePublicKey(keyText)
	if err != nil {
		return Member{}, fmt.Errorf("%q: %w", text, err)
	}
	return Member{Key: key, Addr: addr}, nil
}

// String returns the form that ParseMember reads.
func (m Member) String() string { return m.Key.String() + "@" + m.Addr }

// A Group is one replica's view of all the replicas. It is safe for concurrent use.
type Group struct {
	self     uint64
	key      *sig.PrivateKey
	cert     tls.Certificate
	operator func(sig.PublicKey) bool
	// Guest, if set before Serve, lets more keys connect. ForReplicas and ForOperators keep them out.
	Guest func(sig.PublicKey) bool
	// Rules, if set before Serve, returns the version of the rules that ForReplicas asks a caller to know.
	Rules func() uint32

	goodIntroduction atomic.Pointer[func(sig.PublicKey, []byte) bool]

	mu      sync.RWMutex
	clients []*Client // by number - 1
}

// NewGroup returns the group as seen by the member that holds key. isOperator may be nil, and is asked at each call.
func NewGroup(key *sig.PrivateKey, members []Member, isOperator func(sig.PublicKey) bool) (*Group, error) {
	cert, err := certificate(key, rulesName)
	if err != nil {
		return nil, err
	}
	g := &Group{key: key, cert: cert, operator: isOperator}
	for _, m := range members {
		if g.Number(m.Key) != 0 {
			return nil, fmt.Errorf("key %s is listed for two replicas: give each its own", m.Key)
		}
		g.clients = append(g.clients, newClient(cert, m))
	}
	g.self = g.Number(key.Public())
	if g.self == 0 {
		return nil, fmt.Errorf("this replica's key %s is not among the peers: list every replica, this one too", key.Public())
	}
	return g, nil
}

// Self returns this replica's number.
func (g *Group) Self() uint64 { return g.self }

// Sign signs a digest as this replica.
func (g *Group) Sign(digest [32]byte) (sig.PublicKey, sig.Signature) {
	return g.key.Public(), g.key.Sign(digest)
}

// Size returns the number of replicas.
func (g *Group) Size() int { return len(g.clients) }

// Others returns the numbers of the other replicas.
func (g *Group) Others() []uint64 {
	var others []uint64
	for i := range uint64(g.Size()) {
		if i+1 != g.self {
			others = append(others, i+1)
		}
	}
	return others
}

// Client returns the client for the replica that now has number id.
func (g *Group) Client(id uint64) *Client {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.clients[id-1]
}

// Number returns the number of the replica that holds key, or 0.
func (g *Group) Number(key sig.PublicKey) uint64 {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.number(key)
}

func (g *Group) number(key sig.PublicKey) uint64 {
	return uint64(1 + slices.IndexFunc(g.clients, func(c *Client) bool { return c.Key == key }))
}

// ErrReplaced reports that this replica's own place went to another key.
var ErrReplaced = errors.New("this replica has been replaced: stop it for good")

// Replace gives the place of old to next. If old has no place, as when the
// list already names next, it does nothing.
func (g *Group) Replace(old sig.PublicKey, next Member) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch id := g.number(old); id {
	case 0:
	case g.self:
		return ErrReplaced
	default:
		g.clients[id-1].Close()
		g.clients[id-1] = newClient(g.cert, next)
	}
	return nil
}

// LockOut refuses a key in both directions, and leaves its place empty until that is given to another.
func (g *Group) LockOut(key sig.PublicKey) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch id := g.number(key); id {
	case 0:
	case g.self:
		return ErrReplaced
	default:
		old := g.clients[id-1]
		old.Close()
		g.clients[id-1] = newClient(g.cert, old.Member)
		g.clients[id-1].lockedOut = true
	}
	return nil
}

// Admitted is Number, but 0 for a key that is locked out.
func (g *Group) Admitted(key sig.PublicKey) uint64 {
	g.mu.RLock()
	defer g.mu.RUnlock()
	if id := g.number(key); id != 0 && !g.clients[id-1].lockedOut {
		return id
	}
	return 0
}

// Close drops the group's idle connections.
func (g *Group) Close() {
	for _, id := range g.Others() {
		g.Client(id).Close()
	}
}
