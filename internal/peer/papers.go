package peer

import (
	"context"
	"crypto/tls"
	"net/http"

	"meridian.example/cadastre/sig"
)

// A replica whose key is not on another's list cannot connect to say why it should be. So it
// shows that, its papers, in its TLS certificate, and the listener stays closed to strangers.

// AdmitByPapers also lets a key connect if good accepts its papers. ForReplicas and ForOperators keep it out.
// The key is not yet proven to be the caller's when good runs, so good must change nothing.
func (g *Group) AdmitByPapers(good func(key sig.PublicKey, papers []byte) bool) {
	g.goodPapers.Store(&good)
}

func (g *Group) hasGoodPapers(state *tls.ConnectionState) bool {
	good, papers := g.goodPapers.Load(), papersOf(state)
	return good != nil && papers != nil && (*good)(remoteKey(state), papers)
}

// ShowPapers calls path at replica id on a connection of its own. The papers must be text in UTF-8.
func (g *Group) ShowPapers(ctx context.Context, id uint64, path string, papers []byte) error {
	cert, err := certificate(g.key, rulesName, string(papers))
	if err != nil {
		return err
	}
	c := newClient(cert, g.Client(id).Member)
	defer c.Close()
	_, err = c.Call(ctx, path, nil)
	return err
}

// Papers returns what the sender of r showed with ShowPapers, or nil.
func Papers(r *http.Request) []byte { return papersOf(r.TLS) }

func papersOf(state *tls.ConnectionState) []byte {
	if state == nil || len(state.PeerCertificates) == 0 || len(state.PeerCertificates[0].Subject.Organization) != 1 {
		return nil
	}
	return []byte(state.PeerCertificates[0].Subject.Organization[0])
}
