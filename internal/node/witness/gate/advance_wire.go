package gate

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/trust"
)

// MaxProofs limits the proofs of one Step.
const MaxProofs = 8

// An AdvanceRequest is the one call that a witness answers in an epoch that escrows.
// It has at least one of the two steps.
type AdvanceRequest struct {
	Escrowed *Step `json:"escrowed,omitempty"` // a note to store and cosign
	Vote     *Step `json:"vote,omitempty"`     // a checkpoint to vote for
	Term     Term  `json:"term,omitzero"`      // for Vote: see [NewVoteTerm]

	// Held is not sent. It is a checked note that the witness is thought to hold, and whose cosignature the
	// caller does not need. A reply that shows it is not checked again, and gives neither Escrow nor Cosignature.
	Held *checkpoint.Signed `json:"-"`
}

// A Step is a note, with proofs from the sizes at which its sender expects the witness to be.
type Step struct {
	Note   *checkpoint.Signed `json:"note"`
	Proofs []Proof            `json:"proofs,omitempty"`

	encoded []byte // see Freeze
}

// Freeze encodes the step once, for all the requests that will share it. It must not change afterwards.
func (s *Step) Freeze() { s.encoded = s.encode() }

func (s *Step) encode() []byte {
	if s.encoded != nil {
		return s.encoded
	}
	body, _ := json.Marshal(s) // none of its types can fail
	return body
}

// A Proof is a consistency proof from a size to its Step's note.
type Proof struct {
	From   uint64            `json:"from"`
	Hashes []checkpoint.Hash `json:"hashes"`
}

// proofFrom finds the empty proof by itself, where no other could help.
func (s *Step) proofFrom(size uint64) (_ []checkpoint.Hash, found bool) {
	if size == 0 || size >= s.Note.Size {
		return nil, true
	}
	i := slices.IndexFunc(s.Proofs, func(p Proof) bool { return p.From == size })
	if i < 0 {
		return nil, false
	}
	return s.Proofs[i].Hashes, true
}

func (r AdvanceRequest) steps() []*Step {
	return slices.DeleteFunc([]*Step{r.Escrowed, r.Vote}, func(s *Step) bool { return s == nil })
}

func (r AdvanceRequest) origin() string {
	if steps := r.steps(); len(steps) > 0 {
		return steps[0].Note.Origin
	}
	return ""
}

// Marshal returns the request's body.
func (r AdvanceRequest) Marshal() []byte {
	// Package json would scan each frozen step again.
	var fields [][]byte
	if r.Escrowed != nil {
		fields = append(fields, []byte(`,"escrowed":`), r.Escrowed.encode())
	}
	if r.Vote != nil {
		fields = append(fields, []byte(`,"vote":`), r.Vote.encode())
	}
	if r.Term != (Term{}) {
		term, _ := json.Marshal(r.Term) // none of its types can fail
		fields = append(fields, []byte(`,"term":`), term)
	}
	if len(fields) == 0 {
		return []byte("{}")
	}
	body := slices.Concat(append(fields, []byte("}"))...)
	body[0] = '{'
	return body
}

// ParseAdvance reads a request's body. Its errors are Refusals.
func ParseAdvance(body []byte) (AdvanceRequest, error) {
	var r AdvanceRequest
	err := json.Unmarshal(body, &r)
	if err == nil {
		err = r.checkForm()
	}
	if err != nil {
		return AdvanceRequest{}, Refuse(http.StatusBadRequest, "malformed advance request: %.300s", err.Error())
	}
	return r, nil
}

func (r AdvanceRequest) checkForm() error {
	steps := r.steps()
	switch {
	case len(steps) == 0:
		return errors.New(`want "escrowed", "vote" or both`)
	case r.Term.Number > checkpoint.MaxSize:
		return errors.New("the term is over 2^62")
	case slices.ContainsFunc(steps, func(s *Step) bool { return s.Note == nil || len(s.Proofs) > MaxProofs }):
		return fmt.Errorf("want a note and up to %d proofs in each step", MaxProofs)
	}
	return nil
}

// An AdvanceReply says where a witness stands after a call. A note that is absent
// stands for the head in the epoch's record.
type AdvanceReply struct {
	// Voted has the log's signature, and the witness's vote if it is the tree that was asked for.
	Voted *checkpoint.Signed `json:"voted,omitempty"`
	// Last is the escrowed note that the witness holds, with its fresh cosignature.
	Last    *checkpoint.Signed `json:"last,omitempty"`
	Need    []uint64           `json:"need,omitempty"`
	Refused string             `json:"refused,omitempty"`
}

// Progress is a verified AdvanceReply.
type Progress struct {
	// Vote is for the tree that was asked for, or nil.
	Vote *checkpoint.Signature
	// Voted and Last are signed by the log, or are the head in the epoch's record.
	// Either may be beyond the request's tree, or on another branch.
	Voted, Last checkpoint.Tree
	// Cosignature is on Last. There is none on the record's head, or below the witness's floor.
	Cosignature *checkpoint.Signature
	// Escrow is Last's escrowed note, or nil if the witness showed none.
	Escrow *checkpoint.Signed
	// Need lists the sizes from which the witness lacked a proof.
	Need []uint64
	// Refused says why a step was not taken. It is the witness's own word.
	Refused string
}

// Verify checks the reply that a witness of e gave to req, whose notes the caller has checked.
func (r AdvanceReply) Verify(e *trust.Epoch, from trust.Cosigner, req AdvanceRequest) (Progress, error) {
	const mostNeeded = 3 // Last, Voted and the floor
	if len(r.Need) > mostNeeded {
		return Progress{}, fmt.Errorf("it asks for %d proofs", len(r.Need))
	}
	p := Progress{Need: r.Need}
	if r.Refused != "" {
		p.Refused = fmt.Sprintf("%.300q", r.Refused)
	}
	var votedErr, lastErr error
	p.Voted, votedErr = req.logged(e, r.Voted)
	p.Last, lastErr = req.logged(e, r.Last)
	if err := errors.Join(votedErr, lastErr); err != nil {
		return Progress{}, fmt.Errorf("it claims %w", err)
	}
	if r.Voted != nil && req.Vote.isOf(r.Voted) {
		if vote, ok := from.FindVote(r.Voted.Checkpoint, r.Voted.Signatures); ok {
			p.Vote = &vote
		}
	}
	if r.Last == nil || req.holds(r.Last) {
		return p, nil
	}
	if line, ok := from.NoteKey().Find(r.Last.Checkpoint, r.Last.Signatures); ok {
		p.Cosignature = &line
	}
	if req.Escrowed.isOf(r.Last) {
		p.Escrow = req.Escrowed.Note
	} else {
		p.Escrow = e.EscrowOf(p.Last, r.Last)
	}
	return p, nil
}

// logged returns the tree of a note in a reply, if the log signed it. Most are the request's own.
func (r AdvanceRequest) logged(e *trust.Epoch, note *checkpoint.Signed) (checkpoint.Tree, error) {
	if note == nil {
		return e.Record.Head, nil
	}
	if r.Vote.isOf(note) || r.Escrowed.isOf(note) || r.holds(note) {
		return note.Tree, nil
	}
	_, err := e.CheckLog(note)
	return note.Tree, err
}

func (r AdvanceRequest) holds(note *checkpoint.Signed) bool {
	return r.Held != nil && r.Held.Checkpoint == note.Checkpoint
}

// isOf reports whether there is a step, and it has the checkpoint of note.
func (s *Step) isOf(note *checkpoint.Signed) bool {
	return s != nil && s.Note.Checkpoint == note.Checkpoint
}
