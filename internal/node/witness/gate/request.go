package gate

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"meridian.example/cadastre/checkpoint"
)

// Limits on an add-checkpoint request.
const (
	// MaxRequestBytes fits the 16 signatures of 5 kB that signed-note says a verifier must accept.
	MaxRequestBytes = 128 << 10
	maxProofLines   = 63
)

// A Request is tlog-witness's add-checkpoint call.
type Request struct {
	Old    uint64            // the size that the sender believes was cosigned last
	Proof  []checkpoint.Hash // from that size to the checkpoint
	Signed *checkpoint.Signed
	Term   Term // travels in the query, not the body
}

// Marshal returns the request's body.
func (r Request) Marshal() []byte {
	b := fmt.Appendf(nil, "old %d\n", r.Old)
	for _, h := range r.Proof {
		b = append(append(b, h.String()...), '\n')
	}
	return append(append(b, '\n'), r.Signed.Bytes()...)
}

// ParseRequest reads a request's body. Its errors are Refusals.
func ParseRequest(body []byte) (Request, error) {
	r, err := parseRequest(body)
	if err != nil {
		return Request{}, Refuse(http.StatusBadRequest, "malformed add-checkpoint request: %v", err)
	}
	return r, nil
}

func parseRequest(body []byte) (r Request, err error) {
	head, note, complete := bytes.Cut(body, []byte("\n\n"))
	lines := strings.SplitN(string(head), "\n", maxProofLines+2)
	old, ok := strings.CutPrefix(lines[0], "old ")
	if !complete || !ok || len(lines) > 1+maxProofLines {
		return r, errors.New(`want "old SIZE", up to 63 proof lines, an empty line and a checkpoint`)
	}
	if r.Old, err = checkpoint.ParseSize(old); err != nil {
		return r, err
	}
	for _, line := range lines[1:] {
		h, err := checkpoint.ParseHash(line)
		if err != nil {
			return r, err
		}
		r.Proof = append(r.Proof, h)
	}
	r.Signed, err = checkpoint.Parse(note)
	return r, err
}

// Extends applies tlog-witness's rules on sizes and proofs, given the last tree
// cosigned. It does not look at signatures.
func (r Request) Extends(last checkpoint.Tree) error {
	if r.Old > r.Signed.Size { // "The old size MUST be equal to or lower than the checkpoint size."
		return Refuse(http.StatusBadRequest, "the old size %d is beyond the checkpoint's, %d", r.Old, r.Signed.Size)
	}
	if r.Old != last.Size { // it must match "the size of the latest checkpoint it cosigned"
		return conflict(last.Size)
	}
	if err := r.Signed.Extends(last, r.Proof); err != nil { // the proof, the empty tree, and equal sizes
		return Refuse(http.StatusUnprocessableEntity, "%v", err)
	}
	return nil
}

// A Refusal is a decision not to sign or accept, with its HTTP status. To the
// statuses of tlog-witness it adds 410 for a fence, 412 for an earlier leader,
// and 503 for a shut gate.
type Refusal struct {
	Status int
	Reason string
	// With status 409, At is where the sender should start from: a tree size for
	// a checkpoint, and an epoch for records and fence orders. With 412 it is the
	// latest term.
	At uint64
}

func (r *Refusal) Error() string { return r.Reason }

// AtOf returns the number that goes with the Refusal in err, if it has that status.
func AtOf(err error, status int) (at uint64, ok bool) {
	if r, ok := errors.AsType[*Refusal](err); ok && r.Status == status {
		return r.At, true
	}
	return 0, false
}

// StatusOf returns the status of the Refusal in err, or 0.
func StatusOf(err error) int {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return r.Status
	}
	return 0
}

// Refuse returns a Refusal with that status.
func Refuse(status int, format string, args ...any) error {
	return &Refusal{Status: status, Reason: fmt.Sprintf(format, args...)}
}

func conflict(at uint64) error {
	return &Refusal{Status: http.StatusConflict, Reason: fmt.Sprintf("send it again, starting from %d", at), At: at}
}
