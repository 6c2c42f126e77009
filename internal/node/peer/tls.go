package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"meridian.example/cadastre/internal/base/coalesce"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/sig"
)

// certificate wraps key in the self-signed certificate that TLS needs to carry it, under a name that may be empty.
func certificate(key *sig.PrivateKey, name string, introduction ...string) (tls.Certificate, error) {
	private := key.Signer()
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name, Organization: introduction}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("make a TLS certificate for key %s: %w", key.Public(), err)
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}, nil
}

// remoteKey returns the key that the other end proved it holds, or the zero key.
func remoteKey(state *tls.ConnectionState) (key sig.PublicKey) {
	if state != nil && len(state.PeerCertificates) > 0 {
		public, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
		copy(key[:], public)
	}
	return key
}

func pinned(cert tls.Certificate, known func(*tls.ConnectionState) bool) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		Certificates:       []tls.Certificate{cert},
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true, // VerifyConnection pins the key in place of a chain
		// Small first records let a browser show a page early, and only cost packets here.
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if key := remoteKey(&state); key == (sig.PublicKey{}) || !known(&state) {
				return fmt.Errorf("the other end holds key %s, which is not the one listed for it", key)
			}
			return nil
		},
	}
}

// Serve runs h on l, for replicas, operators and guests only, until ctx ends.
func (g *Group) Serve(ctx context.Context, l net.Listener, h http.Handler, log *slog.Logger) error {
	known := func(state *tls.ConnectionState) bool {
		key := remoteKey(state)
		return g.Admitted(key) != 0 || g.isOperator(key) || g.Guest != nil && g.Guest(key) || g.hasGoodIntroduction(state)
	}
	return serve(ctx, l, g.cert, known, limited(h), log)
}

// Serve runs h on l, as the holder of key and for the keys that are known, until ctx ends.
func Serve(ctx context.Context, l net.Listener, key *sig.PrivateKey, known func(sig.PublicKey) bool, h http.Handler, log *slog.Logger) error {
	cert, err := certificate(key, "")
	if err != nil {
		return err
	}
	return serve(ctx, l, cert, func(state *tls.ConnectionState) bool { return known(remoteKey(state)) }, h, log)
}

// CallerKey returns the key that the sender of r proved it holds.
func CallerKey(r *http.Request) sig.PublicKey { return remoteKey(r.TLS) }

func serve(ctx context.Context, l net.Listener, cert tls.Certificate, known func(*tls.ConnectionState) bool, h http.Handler, log *slog.Logger) error {
	server := &http.Server{
		Handler:           h,
		TLSConfig:         allowSlowSigners(pinned(cert, known)),
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxOpen, SendPingTimeout: 15 * time.Second, WriteByteTimeout: replyPatience},
		ReadHeaderTimeout: 10 * time.Second,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
	defer server.Close() // ServeTLS returns once its listener is closed, while its connections still answer
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.ServeTLS(coalesce.Listener(l), "", ""); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("private listener %s: %w", l.Addr(), err)
	}
	return nil
}

// Caller returns the number of the replica that sent r, or 0.
func (g *Group) Caller(r *http.Request) uint64 { return g.Admitted(remoteKey(r.TLS)) }

// ForReplicas lets only the other replicas reach h. The check is per request,
// because a connection can outlive its key's place in the group.
func (g *Group) ForReplicas(h http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if id := g.Caller(r); id == 0 || id == g.self {
			http.Error(w, "only the other replicas may call this", http.StatusForbidden)
			return
		}
		if err := g.checkRules(r); err != nil {
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		h(w, r)
	}
}

func (g *Group) isOperator(key sig.PublicKey) bool { return g.operator != nil && g.operator(key) }

// ForOperators lets only operators and replicas reach h.
func (g *Group) ForOperators(h http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if g.Caller(r) == 0 && !g.isOperator(remoteKey(r.TLS)) {
			http.Error(w, "only operators may call this: start the replica with --operator KEY@EPOCH", http.StatusForbidden)
			return
		}
		h(w, r)
	}
}

// A caller signs in the middle of the handshake, and an agent may ask a person first.
const (
	// slowSignerName is the server's name by which such a caller asks for time.
	slowSignerName = "slow-signer.invalid"
	// maxSlowSigners is how many get it at once. Anyone can ask, so the rest get no more than usual.
	maxSlowSigners = 256
	slowHandshake  = handshakeTimeout + keyfile.SignPatience
)

// allowSlowSigners has a server's config give them that time.
func allowSlowSigners(config *tls.Config) *tls.Config {
	places := make(chan struct{}, maxSlowSigners)
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (unchanged *tls.Config, err error) {
		if hello.ServerName == slowSignerName {
			select {
			case places <- struct{}{}:
				time.AfterFunc(slowHandshake, func() { <-places })
				err = hello.Conn.SetDeadline(time.Now().Add(slowHandshake)) // net/http lifts it after the handshake
			default:
			}
		}
		return unchanged, err
	}
	return config
}
