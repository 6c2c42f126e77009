package board

import (
	"encoding/json"
	"errors"
	"fmt"

	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/trust"
)

// A Call is the commander's letter. Who has signed so far, by file too, is on its statements.
type Call struct {
	Proposal *Proposal
	// Fence is the proposal's own until it has a quorum. After that the proposal may have been amended.
	Fence *trust.Fence
	// Record is nil until it is drafted. It has its proofs, its briefing and any order on members' keys.
	Record *trust.Record
	// Receipts are the files that a trustee's check needs, since they may hold entries that no copy has.
	Receipts [][]byte
}

// callForm is a Call as it travels. Each part has a parser of its own.
type callForm struct {
	Proposal json.RawMessage `json:"proposal"`
	Fence    string          `json:"fence"`
	Record   string          `json:"record,omitempty"`
	Receipts [][]byte        `json:"receipts,omitempty"`
}

// Marshal returns the letter's body.
func (c *Call) Marshal() []byte {
	form := callForm{Proposal: c.Proposal.Marshal(), Fence: string(c.Fence.Marshal()), Receipts: c.Receipts}
	if c.Record != nil {
		form.Record = string(trust.MarshalDraft(c.Record))
	}
	body, _ := json.Marshal(form) // it has only strings, bytes and JSON
	return body
}

// ParseCall reads what Call.Marshal writes. It checks no signature. Call Check before acting on it.
func ParseCall(body []byte) (_ *Call, err error) {
	var form callForm
	if err := json.Unmarshal(body, &form); err != nil {
		return nil, fmt.Errorf("bad letter: %w", err)
	}
	c := &Call{Receipts: form.Receipts}
	if c.Proposal, err = ParseProposal(form.Proposal); err != nil {
		return nil, err
	}
	if c.Fence, err = trust.ParseFence([]byte(form.Fence)); err != nil {
		return nil, fmt.Errorf("the letter's fence: %w", err)
	}
	if form.Record == "" {
		return c, nil
	}
	if c.Record, err = trust.ParseRecord([]byte(form.Record)); err != nil {
		return nil, fmt.Errorf("the letter's record: %w", err)
	}
	return c, nil
}

// Check refuses a call whose parts do not belong together, or to the chain's newest epoch.
// It does not check the record's head or roots: see ceremony.NewReview.
func (c *Call) Check(chain *trust.Chain) error {
	if err := c.Proposal.Check(chain); err != nil {
		return err
	}
	e := chain.Current()
	if e.CheckFence(c.Fence) != nil && !c.Proposal.IsNamedBy(c.Fence) {
		return errors.New("the letter's fence does not name its proposal")
	}
	if c.Record == nil {
		return nil
	}
	if err := e.CheckNext(c.Record); err != nil {
		return fmt.Errorf("the letter's record: %w", err)
	}
	return nil
}

// Statement is what the trustees are asked to sign now.
func (c *Call) Statement() trust.Statement {
	if c.Record != nil {
		return c.Record
	}
	return c.Fence
}

// Words are to be read aloud before Statement is signed.
func (c *Call) Words() string { return ceremony.Words(ceremony.Digest(c.Statement())) }
