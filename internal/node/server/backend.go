package server

import (
	"context"
	"errors"
	"net/netip"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A View is everything a replica knows at one fully cosigned checkpoint.
// It never changes once published, so readers take no locks.
type View struct {
	Epoch uint64
	Tree  tlog.Tree
	// Checkpoint is the signed note, with the log's signature and a quorum
	// of witness and mirror cosignatures. The same tree may be published
	// again with fresher cosignatures.
	Checkpoint []byte
	// Seal is the tree's last entry, and SealProof its inclusion proof.
	Seal      []byte
	SealProof tlog.RecordProof
	// State is the state whose root the seal holds.
	State *state.State
	// Chain holds the epoch records up to Epoch.
	Chain *trust.Chain
	// Fence is the trustees' order that closed Epoch, verified, or nil.
	Fence *trust.Fence
	// Alarm is set while a follower is held at this view. PastAlarm is then how far its log goes
	// on. Only other followers are shown that, so that they raise the alarm too.
	Alarm     *api.Alarm
	PastAlarm *Tip
}

// A Submission is a change with the documents that it needs. The server has
// parsed it and has checked nothing else.
type Submission struct {
	Change    *entry.Change
	Documents [][]byte
	// From is the address that sent it, by which an overload is shared out.
	From netip.Prefix
	// AsSeen, NoAssignments and Group are as in api.Submission.
	AsSeen, NoAssignments bool
	Group                 uint32
}

// Continues reports whether s is in a group with the submission before it.
func (s Submission) Continues(previous Submission) bool {
	return s.Group != 0 && s.Group == previous.Group
}

// A Result is how one submission ended.
type Result struct {
	// Outcome is api.Saved only if Backend.View already covers Index, and
	// api.Refused only if this submission can never reach the log. The server
	// tells the sender if a recovery has set the entry at Index aside.
	Outcome api.Outcome
	// Index is where a saved change is in the log, and Entry its bytes there.
	// With a nil Entry the server reads them through Backend.Entries.
	Index int64
	Entry []byte
	// Reason tells the signer why the change was not saved.
	Reason string
	// Retry marks a refusal that is no fault of the change: no leader, no
	// quorum, or too much load.
	Retry bool
	// Busy marks the last of those.
	Busy bool
	// Final marks a refusal that settles every submission of the change.
	Final bool
	// Reads is how many holdings and records the leader read to judge the change.
	Reads int
}

// ErrNotHeld means that a replica does not have the data asked for: it was
// erased, given up by a recovery, or has not been fetched yet.
var ErrNotHeld = errors.New("this replica does not hold that: it was erased or given up, or has not been fetched yet")

// A Reader is the replica or follower behind a Server. All methods are called
// concurrently.
type Reader interface {
	// View returns the newest view, or nil while the replica may not answer
	// reads. It runs once per lookup, so it should be one atomic load.
	View() *View

	// ReadHashes reads the log's stored hashes, for any tree up to the view's.
	tlog.HashReader
	// Entries returns the n entries from index first, checked against the
	// tree. They all lie within the view.
	Entries(first int64, n int) ([][]byte, error)

	// Stalled reports whether checkpoints have stopped coming.
	Stalled() bool

	// Status describes this replica and, on the leader, the cosigners. The
	// server fills in the checkpoint's number and time.
	Status() api.Status
}

// A Backend is a replica, which also takes changes and holds documents.
type Backend interface {
	Reader
	// Document returns the document that the change at index brought. The
	// server has already checked who is asking.
	Document(index int64, hash [32]byte) ([]byte, error)

	// Submit hands changes to the leader in order, and returns one result for
	// each. If ctx ends first, the undecided ones are api.Unknown.
	Submit(ctx context.Context, batch []Submission) []Result
	// Shed returns why Submit would refuse every one of the changes as busy, or nil. It never waits, and reads no disk.
	Shed(batch []Submission) error
	// Enquire is Submit, but hands nothing over. It returns nil if a leader would take the changes.
	Enquire(ctx context.Context, batch []Submission) []Result
}
