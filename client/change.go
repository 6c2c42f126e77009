package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// maxSubmission is the most bytes that fit in one request once in base64.
const maxSubmission = api.MaxRequest / 8 * 5

// A Change is an operation on its way to the log, with its documents. Its file
// form passes between the parties, who each Sign it without a network.
type Change struct {
	*entry.Change
	Documents []entry.Document
	// Pages hold the members of a change to an AS set, if they are too many for one entry. Submit saves them first.
	Pages []*entry.Change
	// InDoubt says that another client has sent the change with an unknown
	// outcome. Submit then never reports it as refused.
	InDoubt bool
	// Assignments is how many the drafter counted in a transfer's range. It is not signed.
	Assignments *int
	// Harms is the Routing of the Loss that the drafter saw, for signers who are offline. It is not signed.
	Harms []string
	// AsSeen has the leader refuse a transfer that would drop an assignment or routing which was
	// written after its stamp, unless it is an order. It is the submitter's choice, so a file has it only with InDoubt.
	AsSeen bool
	// Group is as in api.Submission, for neighbours in one call of SubmitMany that pass Check and fit in one request. No file has it.
	Group uint32
	// Keeps says that the drafter meant a creation or a new contact to take nothing from one that exists, and
	// Replaces that it may. Neither is signed, and a program that signs a file may drop them: see MayReplace.
	// On a transfer, Keeps says that the drafter saw no assignments, and so chose nothing for any. The leader then refuses it over one.
	Keeps, Replaces bool
	// mayReplace is set by LetReplace, and is in no file.
	mayReplace bool
	// Handles name imported parties. A Review uses only one that hashes to a
	// party's id, so they need not be believed.
	Handles []string
	// PartyProofs are saved lookups of the parties, which prove their handles: see Bundle.Reviews.
	PartyProofs []string
	// Checkpoint is the cosigned checkpoint of the stamp. It shows a signer who is offline
	// that the stamp is not post-dated.
	Checkpoint *checkpoint.Signed
}

// Draft stamps op with the registry's newest checkpoint, ready for signing. If op
// depends on lookups, take a Recent head before them, and use DraftAt.
func (c *Client) Draft(ctx context.Context, op entry.Op, documents ...entry.Document) (*Change, error) {
	head, err := c.Recent(ctx)
	if err != nil {
		return nil, err
	}
	change := c.DraftAt(head, op, documents...)
	if err := change.Check(); err != nil {
		return nil, err
	}
	return change, nil
}

// Recent returns a head that was a replica's newest a moment ago. No later answer is older.
func (c *Client) Recent(ctx context.Context) (*Head, error) {
	if head := c.Head(); head != nil && c.heads.confirmed.since() <= 1500*time.Millisecond {
		return head, nil
	}
	return c.refresh(ctx, true)
}

// ErrPostdated means that a change's stamp claims to have seen entries that the log does not have.
// Once the log is that long, it would outrank all that was drafted meanwhile.
var ErrPostdated = errors.New("the change is post-dated")

// CheckStamp returns nil if the log is proven to have reached the change's stamp. It asks
// a replica only if neither the change's own checkpoint nor the client's memory shows that.
func (c *Client) CheckStamp(ctx context.Context, change *Change) error {
	reaches := func(head *Head) bool {
		return head != nil && head.context() == change.Context && head.Tree.Size >= change.Stamp.Seen
	}
	if chain := c.Chain(); change.Checkpoint != nil {
		v, err := chain.Verify(change.Checkpoint)
		if err == nil && chain.Epoch(v.Number.Epoch).Context == change.Context && v.Tree.Size >= change.Stamp.Seen {
			return nil
		}
	}
	// An epoch's record is logged right after its head. That proves the stamp of a recovery's own order, before any replica serves.
	opened := func(e *trust.Epoch) bool {
		return e.Context == change.Context && change.Stamp.Seen <= e.Record.Head.Size+1
	}
	if reaches(c.Head()) || opened(c.Chain().Current()) {
		return nil
	}
	head, err := c.Refresh(ctx)
	switch {
	case err != nil:
		return err
	case reaches(head):
		return nil
	case head.context() != change.Context:
		return errOtherContext
	}
	return fmt.Errorf("%w: it claims to have seen %d entries and the log has %d, so it would outrank later changes; draft it again",
		ErrPostdated, change.Stamp.Seen, head.Tree.Size)
}

var errOtherContext = errors.New("it was drafted for another registry, or before a recovery; draft it again")

// DraftAt stamps op with the head of an answer that op was decided on. If
// somebody else has written there since, the leader refuses the change.
// A client's drafts take effect in the order that they were made.
func (c *Client) DraftAt(head *Head, op entry.Op, documents ...entry.Document) *Change {
	return &Change{
		Change: &entry.Change{
			Context: head.context(),
			Stamp:   entry.Stamp{Seen: head.Tree.Size, Seq: c.nextSequence()},
			Op:      op,
		},
		Documents:  documents,
		Checkpoint: head.Signed,
	}
}

// nextSequence follows the clock, so that it rises from one process to the
// next too. Nothing but this order depends on the clock being right.
func (c *Client) nextSequence() uint64 {
	for {
		last := c.sequence.Load()
		if next := max(last+1, uint64(time.Now().UnixMicro())); c.sequence.CompareAndSwap(last, next) {
			return next
		}
	}
}

// Check reports a malformed change, or a document that it names and lacks.
func (c *Change) Check() error {
	if err := c.Change.Check(); err != nil {
		return err
	}
	for _, needed := range c.Change.Documents() {
		if c.Document(needed.Hash) == nil {
			return fmt.Errorf("the change names document %s, which is missing or has been altered", needed.Hash)
		}
	}
	for _, d := range c.Documents {
		if len(d) > entry.MaxDocument {
			return fmt.Errorf("a document has %d bytes, and the limit is %d", len(d.Content()), entry.MaxDocument-entry.SaltSize)
		}
	}
	if size := c.size(); size > maxSubmission {
		return fmt.Errorf("the change and its documents have %d bytes, and the limit is %d; add some evidence afterwards", size, maxSubmission)
	}
	return nil
}

// Document returns the attached document with this hash, or nil.
func (c *Change) Document(hash entry.Hash) entry.Document {
	if i := slices.IndexFunc(c.Documents, func(d entry.Document) bool { return d.Hash() == hash }); i >= 0 {
		return c.Documents[i]
	}
	return nil
}

// MayReplace reports whether the change may take fields from a record, or roles from a contact. Only a note
// allows that, so that a copy which has lost its notes is checked and loses nothing.
func (c *Change) MayReplace() bool { return c.mayReplace || c.Replaces && !c.Keeps }

// LetReplace is the submitter's word that the change MayReplace. The notes of one that
// WritesHoldingByName stay, since there Replaces says that the drafter meant the whole record.
func (c *Change) LetReplace() {
	c.mayReplace = true
	if !c.WritesHoldingByName() {
		c.Keeps, c.Replaces = false, true
	}
}

// WritesHoldingByName reports whether the change writes a holding's record, and leaves the fields that it does not name.
func (c *Change) WritesHoldingByName() bool {
	op, ok := c.Op.(*entry.RecordOp)
	return ok && op.Name.Kind == entry.KindHolding && !op.Replaces()
}

// Merge adds the good signatures on a copy of the change that was signed apart.
func (c *Change) Merge(other *Change) error {
	id := c.ID()
	if other.ID() != id {
		return fmt.Errorf("it is change %s, not a copy of %s", other.ID().Short(), id.Short())
	}
	c.InDoubt, c.AsSeen = c.InDoubt || other.InDoubt, c.AsSeen || other.AsSeen
	c.Keeps, c.Replaces = c.Keeps || other.Keeps, c.Replaces || other.Replaces
	for i, page := range c.Pages[:min(len(c.Pages), len(other.Pages))] {
		addGoodSignatures(page, other.Pages[i])
	}
	addGoodSignatures(c.Change, other.Change)
	return nil
}

func addGoodSignatures(c, other *entry.Change) {
	id := c.ID()
	for _, s := range other.Signatures {
		if sig.Verify(s.Key, id, s.Value) {
			c.Signatures = append(slices.DeleteFunc(c.Signatures, func(old entry.Signature) bool { return old.Key == s.Key }), s)
		}
	}
}

func (c *Change) size() int {
	size := len(c.Bytes())
	for _, d := range c.Documents {
		size += len(d)
	}
	for _, page := range c.Pages {
		size += len(page.Bytes())
	}
	return size
}

const changeFormat = "cadastre change v1"

// changeFile holds no summary of what is signed, since a signer might believe one.
type changeFile struct {
	Format      string             `json:"format,omitempty"`
	Entry       []byte             `json:"entry"`
	Documents   []entry.Document   `json:"documents,omitempty"`
	InDoubt     bool               `json:"in_doubt,omitempty"`
	AsSeen      bool               `json:"as_seen,omitempty"`
	Assignments *int               `json:"assignments,omitempty"`
	Harms       []string           `json:"harms,omitempty"`
	Keeps       bool               `json:"keeps,omitempty"`
	Replaces    bool               `json:"replaces,omitempty"`
	Handles     []string           `json:"handles,omitempty"`
	PartyProofs []string           `json:"party_proofs,omitempty"`
	Checkpoint  *checkpoint.Signed `json:"checkpoint,omitempty"`
}

func (c *Change) file() changeFile {
	return changeFile{
		Format: changeFormat, Entry: c.Bytes(), Documents: c.Documents, InDoubt: c.InDoubt, Assignments: c.Assignments, Harms: c.Harms,
		Keeps: c.Keeps, Replaces: c.Replaces, Handles: c.Handles, PartyProofs: c.PartyProofs, Checkpoint: c.Checkpoint, AsSeen: c.AsSeen && c.InDoubt,
	}
}

func (f *changeFile) change() (*Change, error) {
	parsed, err := entry.ParseChange(f.Entry)
	if err != nil {
		return nil, err
	}
	return &Change{
		Change: parsed, Documents: f.Documents, InDoubt: f.InDoubt, Assignments: f.Assignments, Harms: f.Harms,
		Keeps: f.Keeps, Replaces: f.Replaces, Handles: f.Handles, PartyProofs: f.PartyProofs, Checkpoint: f.Checkpoint, AsSeen: f.AsSeen,
	}, nil
}

// Marshal returns the change as a file. With Pages, that has the form of a bundle.
func (c *Change) Marshal() []byte {
	if len(c.Pages) > 0 {
		return Bundle{c}.Marshal()
	}
	return marshalFile(c.file())
}

func marshalFile(content any) []byte {
	file, err := json.MarshalIndent(content, "", "  ")
	if err != nil {
		panic(err) // bytes always encode
	}
	return append(file, '\n')
}

// ParseChange reads what Marshal writes. It checks the documents, but no signature.
func ParseChange(file []byte) (*Change, error) {
	var f changeFile
	if err := json.Unmarshal(bytes.TrimPrefix(file, []byte("\ufeff")), &f); err != nil {
		return nil, fmt.Errorf("not a change file: %w", err)
	}
	if f.Format == bundleFormat {
		b, err := ParseBundle(file)
		if err != nil {
			return nil, err
		}
		if b.IsOneList() {
			return b[0], nil
		}
	}
	if f.Format != changeFormat {
		return nil, fmt.Errorf("its format is %.40q, and this program reads only %q", f.Format, changeFormat)
	}
	c, err := f.change()
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(c.Check(), c.checkPages()); err != nil {
		return nil, err
	}
	return c, nil
}
