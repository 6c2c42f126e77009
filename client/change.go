package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

// maxSubmission is the most bytes that fit in one request once in base64.
const maxSubmission = api.MaxRequest / 8 * 5

// A Change is an operation on its way to the log, with its documents. Its file
// form passes between the parties, who each Sign it without a network.
type Change struct {
	*entry.Change
	Documents []entry.Document
	// InDoubt says that another client has sent the change with an unknown
	// outcome. Submit then never reports it as refused.
	InDoubt bool
	// Assignments is how many the drafter counted in a transfer's range. It is not signed.
	Assignments *int
	// Handles name imported parties. A Review uses only one that hashes to a
	// party's id, so they need not be believed.
	Handles []string
}

// Draft stamps op with the registry's newest checkpoint, ready for signing.
func (c *Client) Draft(ctx context.Context, op entry.Op, documents ...entry.Document) (*Change, error) {
	head := c.Head()
	if head == nil || time.Since(time.Unix(0, c.confirmed.Load())) > 1500*time.Millisecond {
		var err error
		if head, err = c.refresh(ctx, true); err != nil {
			return nil, err
		}
	}
	change := c.DraftAt(head, op, documents...)
	if err := change.Check(); err != nil {
		return nil, err
	}
	return change, nil
}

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
		Documents: documents,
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

// Merge adds the good signatures on a copy of the change that was signed apart.
func (c *Change) Merge(other *Change) error {
	id := c.ID()
	if other.ID() != id {
		return fmt.Errorf("it is change %s, not a copy of %s", other.ID().Short(), id.Short())
	}
	c.InDoubt = c.InDoubt || other.InDoubt
	for _, s := range other.Signatures {
		if sig.Verify(s.Key, id, s.Value) {
			c.Signatures = append(slices.DeleteFunc(c.Signatures, func(old entry.Signature) bool { return old.Key == s.Key }), s)
		}
	}
	return nil
}

func (c *Change) size() int {
	size := len(c.Bytes())
	for _, d := range c.Documents {
		size += len(d)
	}
	return size
}

const changeFormat = "cadastre change v1"

// changeFile holds no summary of what is signed, since a signer might believe one.
type changeFile struct {
	Format      string           `json:"format"`
	Entry       []byte           `json:"entry"`
	Documents   []entry.Document `json:"documents,omitempty"`
	InDoubt     bool             `json:"in_doubt,omitempty"`
	Assignments *int             `json:"assignments,omitempty"`
	Handles     []string         `json:"handles,omitempty"`
}

// Marshal returns the change as a file.
func (c *Change) Marshal() []byte {
	file, err := json.MarshalIndent(changeFile{
		Format:      changeFormat,
		Entry:       c.Bytes(),
		Documents:   c.Documents,
		InDoubt:     c.InDoubt,
		Assignments: c.Assignments,
		Handles:     c.Handles,
	}, "", "  ")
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
	if f.Format != changeFormat {
		return nil, fmt.Errorf("its format is %.40q, and this program reads only %q", f.Format, changeFormat)
	}
	parsed, err := entry.ParseChange(f.Entry)
	if err != nil {
		return nil, err
	}
	c := &Change{Change: parsed, Documents: f.Documents, InDoubt: f.InDoubt, Assignments: f.Assignments, Handles: f.Handles}
	if err := c.Check(); err != nil {
		return nil, err
	}
	return c, nil
}
