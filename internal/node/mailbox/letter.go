package mailbox

import (
	"crypto/sha256"
	"fmt"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

const (
	// MaxBody is the longest letter of a commander, in bytes, and MaxNote that of a trustee.
	MaxBody = 8 << 20
	MaxNote = 2 << 20
	// ShortNote is the longest letter of a trustee that the mirrors of releases up to 0.18.0 take.
	ShortNote = 64 << 10

	// maxInline is the longest body that comes with a listing, and so saves its reader a round trip.
	maxInline  = 8 << 10
	maxListing = 2 << 20

	letterDomain = "cadastre/mailbox/letter/v1\n"
)

// MaxBody returns the longest letter of the role, or 0 if there is no such role.
func (r Role) MaxBody() int { return map[Role]int{Commander: MaxBody, Trustee: MaxNote}[r] }

// A Letter is what a slot holds. Its signatures have been checked.
type Letter struct {
	Role Role
	From sig.PublicKey
	// Sent is by the sender's clock.
	Sent time.Time
	// Arrived is by the reader's. It is zero unless the reader saw this letter take the place of another.
	Arrived time.Time
	Body    []byte
	// Mine says that the Box that read the letter also wrote it.
	Mine bool
}

// An envelope stands for a letter's body.
type envelope struct {
	Pass      Pass          `json:"pass"`
	Sent      int64         `json:"sent"` // Unix nanoseconds
	Size      int           `json:"size"`
	Hash      entry.Hash    `json:"hash"`
	Signature sig.Signature `json:"signature"` // the deputy's
}

func seal(pass Pass, deputy *sig.PrivateKey, sent int64, body []byte) envelope {
	e := envelope{Pass: pass, Sent: sent, Size: len(body), Hash: sha256.Sum256(body)}
	e.Signature = deputy.Sign(e.digest())
	return e
}

func (e *envelope) digest() [32]byte {
	return entry.Sum(letterDomain, fmt.Appendf(e.Pass.unsigned(), "%d\n%d\n%s\n", e.Sent, e.Size, e.Hash))
}

// isSound reports whether the envelope is of an epoch, within its role's limit, and signed by its sender's deputy.
func (e *envelope) isSound(origin string) bool {
	limit := e.Pass.Role.MaxBody()
	return e.Pass.Epoch == origin && limit > 0 && e.Size >= 0 && e.Size <= limit &&
		e.Pass.Signed() && sig.Verify(e.Pass.Deputy, e.digest(), e.Signature)
}

func (e *envelope) holds(body []byte) bool {
	return len(body) == e.Size && sha256.Sum256(body) == e.Hash
}

// precedes reports whether one deputy sent e, and then other. The clocks of two deputies say nothing.
func (e *envelope) precedes(other *envelope) bool {
	return e.Pass.Deputy == other.Pass.Deputy && e.Sent < other.Sent
}

// An item is an envelope, with its body where that is sent or stored.
type item struct {
	Envelope envelope `json:"envelope"`
	Body     []byte   `json:"body,omitempty"`
}

// A listing is one mirror's slots.
type listing struct {
	Token string `json:"token"`
	Items []item `json:"items"`
}
