package archive

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/recipient"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

const (
	scheme        = "Cadastre "
	requestDomain = "cadastre/request/v1\n"
	challengeLife = 10 * time.Minute

	// MaxRequest is the longest body of a signed request, in bytes.
	MaxRequest = 16 << 20
	// requestRoom is a guard's memory for one signer's bodies. That may be the intruder, who must not keep the next log key or a trustee out.
	requestRoom = 8 * MaxRequest

	// nameMark joins a challenge to the key of the one node that may take the request.
	nameMark = "."
)

// A Guard admits only requests signed by keys that it accepts. A signature
// covers a challenge from this process, so no two clocks need to agree. But a
// node can pass another's challenge on as its own, and so relay the request.
// So a challenge also names the socket at which it was given, and a client signs
// only for a node that package recipient admits, or one that is at that very socket.
//
// Where that is not enough, the signed challenge ends in the key of the node that
// it is meant for, and no other node takes it.
type Guard struct {
	accepts func(sig.PublicKey) bool
	secret  string
	started time.Time
	rooms   sync.Map // of *semaphore.Weighted, by each key that it has accepted

	name    string // nameMark and this node's key, or empty
	insists bool   // on the name, which its challenges then end in
}

// NewGuard returns a guard that asks accepts about each signer.
func NewGuard(accepts func(sig.PublicKey) bool) *Guard {
	return &Guard{accepts: accepts, secret: rand.Text(), started: time.Now()}
}

// At makes g also take requests that name node, which is the one that it guards.
func (g *Guard) At(node sig.PublicKey) *Guard {
	g.name = nameMark + node.String()
	return g
}

// OnlyAt is At for a guard that takes no others.
func (g *Guard) OnlyAt(node sig.PublicKey) *Guard {
	g.insists = true
	return g.At(node)
}

// A challenge is the guard's age, the tag of a socket, and a MAC of both.
const (
	ageSize       = 8
	tagSize       = 16
	challengeSize = ageSize + tagSize + sha256.Size
)

type socketTag [tagSize]byte

// tagOf is a hash, so that a node behind a proxy does not spell out its address.
func tagOf(socket string) socketTag {
	sum := sha256.Sum256([]byte(socket))
	return socketTag(sum[:tagSize])
}

func (g *Guard) challenge(age time.Duration, tag socketTag) string {
	b := append(binary.BigEndian.AppendUint64(nil, uint64(age)), tag[:]...)
	mac := hmac.New(sha256.New, []byte(g.secret))
	mac.Write(b)
	return hex.EncodeToString(mac.Sum(b))
}

func parseChallenge(challenge string) (age time.Duration, tag socketTag, ok bool) {
	b, err := hex.DecodeString(challenge)
	if err != nil || len(b) != challengeSize {
		return 0, tag, false
	}
	return time.Duration(binary.BigEndian.Uint64(b)), socketTag(b[ageSize:]), true
}

func (g *Guard) issued(challenge string) bool {
	challenge, named := strings.CutSuffix(challenge, g.name)
	if g.insists && !named {
		return false
	}
	age, tag, ok := parseChallenge(challenge)
	return ok && hmac.Equal([]byte(challenge), []byte(g.challenge(age, tag))) && time.Since(g.started)-age < challengeLife
}

// givenAt reports whether a challenge is from the very socket that a URL spells out. A signature of it is then of no use elsewhere.
func givenAt(challenge, location string) bool {
	challenge, _, _ = strings.Cut(challenge, nameMark)
	_, tag, ok := parseChallenge(challenge)
	return ok && slices.ContainsFunc(recipient.Sockets(location), func(socket netip.AddrPort) bool { return tagOf(socket.String()) == tag })
}

// Nodes returns the URLs of the newest epoch's mirrors and replicas.
func Nodes(chain *trust.Chain) []string {
	config := chain.Current().Config
	var urls []string
	for _, m := range config.Mirrors.Members {
		if m.URL != "" {
			urls = append(urls, m.URL)
		}
	}
	return append(urls, config.Replicas...)
}

func requestDigest(challenge, method, path, bodyHash string) [32]byte {
	return entry.Sum(requestDomain, []byte(challenge+"\n"+method+"\n"+path+"\n"+bodyHash+"\n"))
}

func hashBody(body []byte) string { return entry.Hash(sha256.Sum256(body)).String() }

func authorization(key *sig.PrivateKey, challenge, method, path string, body []byte) string {
	bodyHash := hashBody(body)
	s := key.Sign(requestDigest(challenge, method, path, bodyHash))
	return fmt.Sprintf("%s%s %s %s %x", scheme, key.Public(), challenge, bodyHash, s[:])
}

// IsSigned reports whether r answers a guard's challenge, rightly or not.
func IsSigned(r *http.Request) bool { return strings.HasPrefix(r.Header.Get("Authorization"), scheme) }

// answerIn returns the key, challenge, body's hash and signature that r gives, or nil unless the challenge is g's.
func (g *Guard) answerIn(r *http.Request) []string {
	fields := strings.Fields(strings.TrimPrefix(r.Header.Get("Authorization"), scheme))
	if !IsSigned(r) || len(fields) != 4 || !g.issued(fields[1]) {
		return nil
	}
	return fields
}

// signer returns the key in r's answer, and whether g accepts it and it signed.
func (g *Guard) signer(r *http.Request, fields []string) (sig.PublicKey, bool) {
	key, err := sig.ParsePublicKey(fields[0])
	var s sig.Signature
	return key, err == nil && s.UnmarshalText([]byte(fields[3])) == nil && g.accepts(key) &&
		sig.Verify(key, requestDigest(fields[1], r.Method, r.URL.RequestURI(), fields[2]), s)
}

// Challenge puts a challenge in the header of the reply to r.
func (g *Guard) Challenge(w http.ResponseWriter, r *http.Request) {
	socket := fmt.Sprint(r.Context().Value(http.LocalAddrContextKey))
	challenge := g.challenge(time.Since(g.started), tagOf(socket))
	if g.insists {
		challenge += g.name
	}
	w.Header().Set("WWW-Authenticate", scheme+challenge)
}

// Knows reports whether a key that g accepts signed r's header. Unlike Require, it says nothing of the body.
func (g *Guard) Knows(r *http.Request) (known bool) {
	if fields := g.answerIn(r); fields != nil {
		_, known = g.signer(r, fields)
	}
	return known
}

// Require wraps a handler, which then reads a body that the signer vouched for.
func (g *Guard) Require(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		fields := g.answerIn(r)
		if fields == nil {
			// A client that is still sending would see a broken connection instead.
			_, _ = io.Copy(io.Discard, io.LimitReader(r.Body, MaxRequest))
			g.Challenge(w, r)
			http.Error(w, "sign this request with a trustee's key or the log key", http.StatusUnauthorized)
			return
		}
		key, ok := g.signer(r, fields)
		if !ok {
			http.Error(w, "the request is not signed by a key that may make it (after a recovery, an operator needs a new key, given to this node as --operator KEY@EPOCH)", http.StatusForbidden)
			return
		}
		size := r.ContentLength
		if size < 0 || size > MaxRequest {
			size = MaxRequest
		}
		room := g.roomOf(key)
		if !room.TryAcquire(size) {
			http.Error(w, "too many signed uploads at once: try again", http.StatusTooManyRequests)
			return
		}
		defer room.Release(size)
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, MaxRequest))
		if err != nil || hashBody(body) != fields[2] {
			http.Error(w, fmt.Sprintf("the body is not the one signed, or is over %d bytes", MaxRequest), http.StatusBadRequest)
			return
		}
		if !g.accepts(key) { // The signer chose how long the body took, and a recovery may have come meanwhile.
			http.Error(w, "the key that signed the request has been retired since", http.StatusForbidden)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		next(w, r)
	}
}

func (g *Guard) roomOf(signer sig.PublicKey) *semaphore.Weighted {
	room, _ := g.rooms.LoadOrStore(signer, semaphore.NewWeighted(requestRoom))
	return room.(*semaphore.Weighted)
}
