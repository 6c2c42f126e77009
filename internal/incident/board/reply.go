package board

import (
	"encoding/json"
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A State is what a trustee's program says of itself.
type State string

// The states. Absent and Stale are never sent: a Status has them for a trustee with no letter, or with an old one.
const (
	Waiting  State = "waiting" // for a proposal
	Fetching State = "fetching"
	Checking State = "checking"
	Ready    State = "ready"
	Declined State = "declined" // the trustee said no
	Wrong    State = "WRONG"    // the check refuses what was sent

	Absent State = "absent"
	Stale  State = "stale"
)

// A Reply is a trustee's letter. A program that attends posts it again every RepostEvery.
type Reply struct {
	State State `json:"state"`
	// Proposal is the digest of the one that State is about, or zero.
	Proposal trust.Hash `json:"proposal,omitzero"`
	// Why goes with Declined and Wrong. So does Record, a digest, if they are about a record.
	// With Ready, it is what the commander should know before the fence.
	Why    string     `json:"why,omitempty"`
	Record trust.Hash `json:"record,omitzero"`
	// Done of Total entries have been fetched or checked, and that will take SecondsLeft more, if known.
	Done        uint64 `json:"done,omitempty"`
	Total       uint64 `json:"total,omitempty"`
	SecondsLeft uint32 `json:"seconds_left,omitempty"`
	// Checkpoint goes with Ready. It is the newest fully cosigned one that the trustee has checked up to, if there is any.
	// See SetReady.
	Checkpoint *checkpoint.Signed `json:"checkpoint,omitempty"`
	// Signatures are the trustee's own, by what each signs: a fence's digest, a record's, or the ID of a change in an order.
	Signatures map[entry.Hash]sig.Signature `json:"signatures,omitempty"`
}

// longestNote leaves a quarter of a short letter for the rest of a reply.
const longestNote = mailbox.ShortNote * 3 / 4

// SetReady says that the trustee has checked e up to a note, which may be nil. Of a note that is too long it keeps only the
// cosignature that gives its time. That still tells how far this trustee has come, though it no longer proves that others lag.
func (r *Reply) SetReady(e *trust.Epoch, note *checkpoint.Signed) {
	r.State, r.Checkpoint = Ready, note
	if note == nil || len(note.Bytes()) <= longestNote {
		return
	}
	at := e.ClaimedTime(note)
	dating := slices.IndexFunc(note.Signatures, func(line checkpoint.Signature) bool {
		_, role := e.Cosigner(line.Name)
		return role == trust.Witness && line.Time().Equal(at)
	})
	if r.Checkpoint = nil; dating >= 0 {
		r.Checkpoint = &checkpoint.Signed{Checkpoint: note.Checkpoint, Signatures: note.Signatures[dating : dating+1]}
	}
}

// Marshal returns the letter's body.
func (r *Reply) Marshal() []byte {
	body, _ := json.Marshal(r) // none of its parts can fail
	return body
}

// ParseReply reads what Reply.Marshal writes. It checks no signature.
func ParseReply(body []byte) (*Reply, error) {
	r := new(Reply)
	if err := json.Unmarshal(body, r); err != nil {
		return nil, fmt.Errorf("bad letter: %w", err)
	}
	if !slices.Contains([]State{Waiting, Fetching, Checking, Ready, Declined, Wrong}, r.State) {
		return nil, fmt.Errorf("bad letter: it has the state %.40q", r.State)
	}
	return r, nil
}

// Note adds to the reply the signatures that key has put on s, and on any order that travels with s.
func (r *Reply) Note(s trust.Statement, key sig.PublicKey) {
	if r.Signatures == nil {
		r.Signatures = map[entry.Hash]sig.Signature{}
	}
	for _, a := range *approvalsOf(s) {
		if a.Key == key {
			r.Signatures[s.Digest()] = a.Signature
		}
	}
	for _, change := range ceremony.Enclosed(s) {
		for _, signature := range change.Signatures {
			if signature.Key == key {
				r.Signatures[change.ID()] = signature.Value
			}
		}
	}
}

// signatureOf returns the reply's signature of a digest, if key made it.
func (r *Reply) signatureOf(digest entry.Hash, key sig.PublicKey) (signature sig.Signature, isGood bool) {
	signature, has := r.Signatures[digest]
	return signature, has && sig.Verify(key, digest, signature)
}

// addTo puts on s, and on its order, the reply's signatures that key has made of them. It reports whether s itself has one.
func (r *Reply) addTo(s trust.Statement, order client.Bundle, key sig.PublicKey) bool {
	signature, isGood := r.signatureOf(s.Digest(), key)
	if !isGood {
		return false
	}
	approvalsOf(s).Add(trust.Approval{Key: key, Signature: signature})
	for _, change := range order {
		if signature, isGood := r.signatureOf(change.ID(), key); isGood {
			change.Signatures = slices.DeleteFunc(change.Signatures, func(have entry.Signature) bool { return have.Key == key })
			change.Signatures = append(change.Signatures, entry.Signature{Key: key, Value: signature})
		}
	}
	return true
}

// approvalsOf takes a fence or a record.
func approvalsOf(s trust.Statement) *trust.Approvals {
	if fence, ok := s.(*trust.Fence); ok {
		return &fence.Signatures
	}
	return &s.(*trust.Record).Signatures
}
