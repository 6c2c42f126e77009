package replica

import (
	"bytes"
	"fmt"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// sign stamps op with the leader's view, and signs it as the registrar and with keys.
func (g *registry) sign(op entry.Op, keys ...*sig.PrivateKey) server.Submission {
	view := g.at(g.leading()).View()
	c := &entry.Change{
		Context: view.Chain.Current().Context, Op: op,
		Stamp: entry.Stamp{Seen: uint64(view.Tree.N), Seq: g.seq.Add(1)},
	}
	for _, key := range append(keys, registrarKey) {
		c.Sign(key)
	}
	return server.Submission{Change: c}
}

// fresh returns a valid change that conflicts with no other.
func (g *registry) fresh() server.Submission {
	r, err := number.Parse(fmt.Sprint("AS", 1000+g.seq.Add(1)))
	check(g.t, err)
	return g.sign(&entry.AddNumbers{Range: r})
}

func (g *registry) submit(i int, s server.Submission) server.Result {
	return g.at(i).Submit(g.t.Context(), []server.Submission{s})[0]
}

// A savedChange is a change and where it was acknowledged.
type savedChange struct {
	server.Submission
	index int64
}

// save sends s to replica i, and again while the outcome allows, as a client would.
func (g *registry) save(i int, s server.Submission) savedChange {
	g.t.Helper()
	var result server.Result
	g.eventually("a change is saved", func() bool {
		result = g.submit(i, s)
		return result.Outcome != api.Unknown && !result.Retry
	})
	if result.Outcome != api.Saved {
		g.t.Fatalf("%s: %s", result.Outcome, result.Reason)
	}
	return savedChange{s, result.Index}
}

// hold waits until every running replica shows each change at its index.
func (g *registry) hold(changes ...savedChange) {
	g.t.Helper()
	for i := range g.running {
		r := g.at(i)
		for _, c := range changes {
			if r == nil {
				break
			}
			g.eventually(fmt.Sprintf("replica %d shows entry %d", i+1, c.index), func() bool {
				return r.View() != nil && r.View().Tree.N > c.index
			})
			entries, err := r.Entries(c.index, 1)
			check(g.t, err)
			if !bytes.Equal(entries[0], c.Change.Bytes()) {
				g.t.Fatalf("replica %d has another entry at %d than the one that was saved", i+1, c.index)
			}
		}
	}
}

// copies counts how often s is in the leader's saved log.
func (g *registry) copies(s server.Submission) (n int) {
	r := g.at(g.leading())
	entries, err := r.Entries(0, int(r.View().Tree.N))
	check(g.t, err)
	for _, b := range entries {
		if bytes.Equal(b, s.Change.Bytes()) {
			n++
		}
	}
	return n
}

// enrol returns an enrolment whose one contact has personal details.
func (g *registry) enrol(handle string, details entry.Document) server.Submission {
	key := testKey(handle)
	contact := entry.Contact{Key: key.Public(), Roles: entry.AllRoles, Details: details.Hash()}
	s := g.sign(&entry.Enrol{
		Fields: entry.NewFields(map[string]string{entry.FieldHandle: handle}),
		Setup:  entry.Setup{Contacts: []entry.Contact{contact}, TransferThreshold: 1, ManageThreshold: 1},
	}, key)
	s.Documents = [][]byte{details}
	return s
}
