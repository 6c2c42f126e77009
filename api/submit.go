package api

import (
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/history"
)

// An Outcome is how a write ended.
type Outcome string

const (
	// Saved means that the change is in a fully cosigned checkpoint.
	Saved Outcome = "saved"
	// Refused means that this submission was not applied, and will not be.
	Refused Outcome = "refused"
	// Unknown means that the change may yet be saved. Sending it again is safe.
	Unknown Outcome = "unknown"
)

// A SubmitRequest carries changes, which are judged one by one, in order.
type SubmitRequest struct {
	Changes []Submission `json:"changes"`
}

// A Submission is a signed change, encoded as a log entry, with the documents
// that it names.
type Submission struct {
	Entry     []byte   `json:"entry"`
	Documents [][]byte `json:"documents,omitempty"`
	// AsSeen has the leader refuse a transfer that would drop an assignment or routing which was written after its stamp.
	AsSeen bool `json:"as_seen,omitempty"`
	// NoAssignments has the leader refuse a transfer whose numbers have an assignment.
	NoAssignments bool `json:"no_assignments,omitempty"`
	// Group joins neighbours that have the same, unless it is 0. The leader admits all of them in one round, or none.
	// A leader of release 0.14.0 does that only for a pause or hold, and otherwise saves those before the first that is refused.
	Group uint32 `json:"group,omitempty"`
}

// ReasonGroup is the Reason of a change that is refused only for another of its Group.
const ReasonGroup = "another change of its group is refused"

// A SubmitReply has one result for each change. Their proofs all lead to
// Checkpoint. The reply to an enquiry has none if a leader would take the changes.
type SubmitReply struct {
	Checkpoint checkpoint.Number `json:"checkpoint"`
	Results    []Result          `json:"results"`
	// Stalled means that the replica has had no checkpoint lately, or no leader yet. Ask PathEnquire before sending it a change.
	Stalled bool `json:"stalled,omitempty"`
}

// A Result is how one submission ended.
type Result struct {
	Outcome Outcome `json:"outcome"`
	Reason  string  `json:"reason,omitempty"`
	// Retry marks a refusal that is no fault of the change.
	Retry bool `json:"retry,omitempty"`
	// Busy adds that the leader is past its capacity, so no other replica can help.
	Busy bool `json:"busy,omitempty"`
	// Final marks a refusal that settles earlier submissions too: the saved log
	// lacks the change, and has passed the last index at which it could be valid.
	Final bool `json:"final,omitempty"`

	// A saved change is at Index. Entry is given only if the log's copy differs
	// from the one sent, which an earlier submission with other signatures causes.
	Index uint64            `json:"index,omitempty"`
	Entry []byte            `json:"entry,omitempty"`
	Proof []checkpoint.Hash `json:"proof,omitempty"`
	// Quarantine proves what the latest recovery made of an entry before it.
	// SetAside means that it undid the change, wholly or in part, as Reason says.
	Quarantine *history.Neighbours `json:"quarantine,omitempty"`
	SetAside   bool                `json:"set_aside,omitempty"`
}
