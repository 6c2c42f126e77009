// Package reading answers the page's calls that sign nothing. Its replies are ready to show, and page/reading.d.ts describes them.
package reading

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/client/watch"
	"meridian.example/cadastre/internal/web/bridge"
	"meridian.example/cadastre/trust"
)

// A Site is where the page came from.
type Site struct {
	Origin, Release string
	// Sums is its file SHA256SUMS.
	Sums []byte
}

// A Reader is one tab's view of a registry. All that must outlast the tab is in the client's directory.
type Reader struct {
	client  *client.Client
	trusted *trust.Chain
	site    Site
	notes   *warningBook
	watches *watches
}

// Open makes no request.
func Open(chain *trust.Chain, dir string, site Site) (*Reader, error) {
	notes := new(warningBook)
	c, err := client.New(chain, client.Options{Dir: dir, Notify: notes.noteRecovery})
	if err != nil {
		return nil, err
	}
	own := filepath.Join(c.Dir(), "page")
	notes.client, notes.dir = c, filepath.Join(own, "warnings")
	return &Reader{client: c, trusted: chain, site: site, notes: notes, watches: &watches{client: c, dir: filepath.Join(own, "confirmed")}}, nil
}

// Client returns the client, for the calls that write.
func (r *Reader) Client() *client.Client { return r.client }

// Listed returns an entry of the latest list of changes.
func (r *Reader) Listed(index uint64) (found watch.Event, ok bool) {
	if events := r.watches.latest.Load(); events != nil {
		if i := slices.IndexFunc(*events, func(e watch.Event) bool { return e.Index == index && !e.Recovery }); i >= 0 {
			return (*events)[i], true
		}
	}
	return found, false
}

// Calls returns this package's part of the page's table.
func (r *Reader) Calls() bridge.Table {
	return bridge.Table{
		"about":          bridge.Of(r.about),
		"warnings":       bridge.Of(r.notes.list),
		"enquire":        bridge.Of(r.notes.enquire),
		"dismiss":        bridge.Of(r.notes.dismiss),
		"status":         bridge.Of(r.status),
		"lookup":         bridge.Of(r.lookup),
		"history":        bridge.Of(r.history),
		"verify":         bridge.Of(r.verify),
		"changesCost":    bridge.Of(r.watches.cost),
		"changes":        bridge.Of(r.watches.changes),
		"confirmChanges": bridge.Of(r.watches.confirm),
	}
}

type About struct {
	Registry   string   `json:"registry"`
	RegistryID string   `json:"registryId"`
	Epoch      uint64   `json:"epoch"`
	Release    string   `json:"release"`
	Build      string   `json:"build"`
	Origin     string   `json:"origin"`
	Trustees   []string `json:"trustees"`
}

func (r *Reader) about(context.Context, bridge.Nothing) (About, error) {
	chain := r.client.Chain()
	a := About{
		Registry: chain.Name(), RegistryID: fmt.Sprint(chain.ID()), Epoch: chain.Current().Number,
		Release: r.site.Release, Build: fmt.Sprintf("%x", sha256.Sum256(r.site.Sums)), Origin: r.site.Origin,
	}
	for _, trustee := range chain.Current().Config.Trustees {
		a.Trustees = append(a.Trustees, trustee.Name)
	}
	return a, nil
}

type Status struct {
	Proof    *Proof       `json:"proof,omitempty"`
	Problem  string       `json:"problem,omitempty"`
	Nodes    []NodeStatus `json:"nodes"`
	Warnings []Warning    `json:"warnings"`
}

type NodeStatus struct {
	Kind  string `json:"kind"`
	Name  string `json:"name"`
	Up    bool   `json:"up"`
	State string `json:"state"`
}

func (r *Reader) status(ctx context.Context, _ bridge.Nothing) (Status, error) {
	told := r.client.Status(ctx)
	s := Status{Problem: told.Problem, Nodes: []NodeStatus{}, Warnings: holdWarnings(told.Holds)}
	if head := r.client.Head(); head != nil && told.Checkpoint.Size > 0 {
		proof, doubts := proofOf(r.client, head)
		proof.NotProven = append(proof.NotProven, "The state of each node, which is the replicas' own word.")
		s.Proof, s.Warnings = &proof, append(s.Warnings, doubts...)
	}
	if told.Paused != nil {
		s.Warnings = append(s.Warnings, Warning{Kind: "hold", Title: "Transfers are paused", Text: fmt.Sprint(told.Paused, replicasWord)})
	}
	for _, n := range told.Nodes {
		s.Nodes = append(s.Nodes, NodeStatus{n.Kind, n.Name, n.Up, n.State})
	}
	return s, ctx.Err()
}
