// Package recipient says who may be sent a document, or a signed request with which one can be read:
// a URL in the newest signed record, or one at which a node proves a key of that record.
//
// Anyone can add an address to a trust file, and relay what arrives there to a true node. So a proof names the
// URL that was called, and a node gives none for a URL that it does not know for its own.
package recipient

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

const (
	// Path is where a node gives its proofs.
	Path = "/archive/identity"
	// MaxProof bounds a reply there, in bytes.
	MaxProof = 1 << 10

	domain = "cadastre/identity/v1\n"
	// proofLife is how long a proof is believed, since an address can change hands.
	proofLife = 10 * time.Minute
)

// ErrUnproven means that a URL was sent no document, and no signature.
var ErrUnproven = errors.New("the trustees' newest record does not have that URL, and no node there proves one of its keys")

// A Get returns the body of the reply to a GET of a path, at the URL in question.
type Get func(ctx context.Context, path string) ([]byte, error)

// A Pass remembers the last proof from one URL. The zero value has none. It is safe for concurrent use.
type Pass struct{ last atomic.Pointer[proof] }

type proof struct {
	key sig.PublicKey
	at  time.Time
}

// Check returns nil if location may be sent documents under signed, which is a record's own Config,
// without any addresses. Its error is ErrUnproven, or else get's.
func (p *Pass) Check(ctx context.Context, signed *trust.Config, location string, get Get) error {
	location = strings.TrimSuffix(location, "/")
	keys := []sig.PublicKey{signed.LogKey}
	for _, m := range signed.Mirrors.Members {
		keys = append(keys, m.Key)
	}
	if slices.ContainsFunc(keys, func(key sig.PublicKey) bool { return isAt(signed, key, location) }) {
		return nil
	}
	if last := p.last.Load(); last != nil && time.Since(last.at) < proofLife && slices.Contains(keys, last.key) {
		return nil
	}
	nonce := rand.Text()
	reply, err := get(ctx, Path+"?"+url.Values{"url": {location}, "nonce": {nonce}}.Encode())
	if err != nil {
		return err
	}
	keyText, signatureText, _ := strings.Cut(strings.TrimSpace(string(reply)), " ")
	key, err := sig.ParsePublicKey(keyText)
	var s sig.Signature
	if err != nil || s.UnmarshalText([]byte(signatureText)) != nil || !slices.Contains(keys, key) || !sig.Verify(key, digest(location, nonce), s) {
		return ErrUnproven
	}
	p.last.Store(&proof{key, time.Now()})
	return nil
}

// isAt reports whether config has the holder of a key at location, or at the same URL but for a move to TLS.
func isAt(config *trust.Config, key sig.PublicKey, location string) bool {
	same := func(listed string) bool {
		listed = strings.TrimSuffix(listed, "/")
		return listed != "" && (location == listed || location == strings.Replace(listed, "http://", "https://", 1))
	}
	return key == config.LogKey && slices.ContainsFunc(config.Replicas, same) ||
		slices.ContainsFunc(config.Mirrors.Members, func(m trust.Cosigner) bool { return m.Key == key && same(m.URL) })
}

func digest(location, nonce string) [32]byte {
	return entry.Sum(domain, []byte(location+"\n"+nonce+"\n"))
}

// Handler serves Path. self returns the chain of the node's own trust file, and its key, which for a replica is the log key. Either may be nil.
func Handler(self func() (*trust.Chain, *sig.PrivateKey)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		chain, key := self()
		location := r.FormValue("url")
		if key == nil || !isSocketOf(r, location) && (chain == nil || !isAt(lastConfigWith(chain, key.Public()), key.Public(), location)) {
			fmt.Fprintln(w, "none: this node's trust file does not have it at that URL") // An error status could be a proxy's.
			return
		}
		err := key.Use(func(key *sig.PrivateKey) {
			s := key.Sign(digest(location, r.FormValue("nonce")))
			fmt.Fprintf(w, "%s %x\n", key.Public(), s[:])
		})
		if err != nil {
			http.Error(w, "this node cannot use its key just now", http.StatusServiceUnavailable)
		}
	}
}

// lastConfigWith returns the newest Config, or for a dropped mirror the last that had it: its successors still fetch from it.
func lastConfigWith(chain *trust.Chain, key sig.PublicKey) *trust.Config {
	for _, e := range slices.Backward(chain.Epochs()) {
		if _, role := e.CosignerByKey(key); role == trust.Mirror {
			return &e.Config
		}
	}
	return &chain.Current().Config
}

// isSocketOf reports whether location spells out the very socket at which r arrived.
func isSocketOf(r *http.Request, location string) bool {
	socket, err := netip.ParseAddrPort(fmt.Sprint(r.Context().Value(http.LocalAddrContextKey)))
	return err == nil && slices.Contains(Sockets(location), netip.AddrPortFrom(socket.Addr().Unmap(), socket.Port()))
}

// Sockets returns those that a URL spells out. A host name has none: its owner could point it elsewhere between two requests.
func Sockets(location string) (sockets []netip.AddrPort) {
	u, err := url.Parse(location)
	if err != nil {
		return nil
	}
	port := cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme])
	hosts := []string{u.Hostname()}
	if u.Hostname() == "localhost" {
		hosts = []string{"127.0.0.1", "::1"}
	}
	for _, host := range hosts {
		if socket, err := netip.ParseAddrPort(net.JoinHostPort(host, port)); err == nil {
			sockets = append(sockets, netip.AddrPortFrom(socket.Addr().Unmap(), socket.Port()))
		}
	}
	return sockets
}
