package peer

import (
	"context"
	"crypto/tls"
	"net/http"

	"meridian.example/cadastre/sig"
)

// A replica whose key is not on another's list cannot connect to say why it should be. So it
// shows that, its introduction, in its TLS certificate, and the listener stays closed to strangers.

// AdmitIntroduced also lets a key connect if good accepts its introduction. ForReplicas and ForOperators keep it out.
// The key is not yet proven to be the caller's when good runs, so good must change nothing.
func (g *Group) AdmitIntroduced(good func(key sig.PublicKey, introduction []byte) bool) {
	g.goodIntroduction.Store(&good)
}

func (g *Group) hasGoodIntroduction(state *tls.ConnectionState) bool {
	good, introduction := g.goodIntroduction.Load(), introductionOf(state)
	return good != nil && introduction != nil && (*good)(remoteKey(state), introduction)
}

// Introduce calls path at replica id on a connection of its own. The introduction must be text in UTF-8.
func (g *Group) Introduce(ctx context.Context, id uint64, path string, introduction []byte) error {
	cert, err := certificate(g.key, rulesName, string(introduction))
	if err != nil {
		return err
	}
	c := newClient(cert, g.Client(id).Member)
	defer c.Close()
	_, err = c.Call(ctx, path, nil)
	return err
}

// Introduction returns what the sender of r showed with Introduce, or nil.
func Introduction(r *http.Request) []byte { return introductionOf(r.TLS) }

func introductionOf(state *tls.ConnectionState) []byte {
	if state == nil || len(state.PeerCertificates) == 0 || len(state.PeerCertificates[0].Subject.Organization) != 1 {
		return nil
	}
	return []byte(state.PeerCertificates[0].Subject.Organization[0])
}
