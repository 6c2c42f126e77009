package board

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/sig"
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

const (
	callDomain = "cadastre/call/v1\n"
	// maxCall bounds what a letter may inflate to. Its record must fit in a trust file.
	maxCall = trust.MaxFileBytes
	// A reader paces each slot by its bytes, so a letter's work must be in proportion to those.
	// Huffman's code alone takes a bit for each byte, so any text can keep within mostInflation.
	mostInflation = 8
	// An open proposal is gone through again at each look, whoever posted it. A larger one goes by file.
	maxProposal, maxReason = 2 << 20, 1000
)

// Marshal returns the letter's body: the signature of the proposal's Drafter, and the deflated JSON that it signs.
func (c *Call) Marshal(drafter *sig.PrivateKey) []byte {
	form := callForm{Proposal: c.Proposal.Marshal(), Fence: string(c.Fence.Marshal()), Receipts: c.Receipts}
	if c.Record != nil {
		form.Record = string(trust.MarshalDraft(c.Record))
	}
	text, _ := json.Marshal(form) // it has only strings, bytes and JSON
	return seal(text, drafter)
}

// Letter is Marshal, but fails unless the mailbox would take the body, and a trustee's program could read it.
func (c *Call) Letter(drafter *sig.PrivateKey) ([]byte, error) {
	body := c.Marshal(drafter)
	if len(body) > mailbox.MaxBody {
		return nil, fmt.Errorf("%w: %d bytes, and the limit is %d", mailbox.ErrTooLarge, len(body), mailbox.MaxBody)
	}
	_, err := ParseCall(body)
	return body, err
}

// seal deflates since a record goes to each trustee while writes are stopped, and is mostly base64.
func seal(text []byte, drafter *sig.PrivateKey) []byte {
	signature := drafter.Sign(entry.Sum(callDomain, text))
	body := deflate(signature, text, flate.BestSpeed)
	if len(text) > mostInflation*len(body) {
		return deflate(signature, text, flate.HuffmanOnly)
	}
	return body
}

func deflate(signature sig.Signature, text []byte, level int) []byte {
	body := bytes.NewBuffer(signature[:])
	w, _ := flate.NewWriter(body, level) // none of these can fail on a buffer
	_, _ = w.Write(text)
	_ = w.Close()
	return body.Bytes()
}

func unseal(body []byte) (text []byte, signature sig.Signature, err error) {
	deflated, limit := body[copy(signature[:], body):], min(maxCall, mostInflation*len(body))
	if text, err = io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(deflated)), int64(limit)+1)); len(text) > limit {
		err = fmt.Errorf("it inflates to over %d bytes", limit)
	}
	return text, signature, err
}

// ParseCall reads what Call.Marshal writes. It checks only the drafter's signature. Call Check before acting on it.
func ParseCall(body []byte) (_ *Call, err error) {
	var form callForm
	text, signature, err := unseal(body)
	if err == nil {
		err = json.Unmarshal(text, &form)
	}
	if err != nil {
		return nil, fmt.Errorf("bad letter: %w", err)
	}
	c := &Call{Receipts: form.Receipts}
	if c.Proposal, err = ParseProposal(form.Proposal); err != nil {
		return nil, err
	}
	if !sig.Verify(c.Proposal.Drafter, entry.Sum(callDomain, text), signature) {
		return nil, errors.New("the letter is not signed by the drafter of its proposal")
	}
	if c.Fence, err = trust.ParseFence([]byte(form.Fence)); err != nil {
		return nil, fmt.Errorf("the letter's fence: %w", err)
	}
	if c.Proposal.IsNamedBy(c.Fence) {
		c.Fence.Briefing = c.Proposal.Marshal()
	}
	if form.Record == "" {
		return c, nil
	}
	if c.Record, err = trust.ParseRecord([]byte(form.Record)); err != nil {
		return nil, fmt.Errorf("the letter's record: %w", err)
	}
	return c, nil
}

// Check refuses a call that is too large, or whose parts do not belong together, or to the chain's newest epoch.
// It does not check the record's head or roots: see ceremony.NewReview.
func (c *Call) Check(chain *trust.Chain) error {
	if len(c.Proposal.Reason) > maxReason || len(c.Proposal.Marshal()) > maxProposal {
		return fmt.Errorf("the mailbox takes a reason of %d bytes at most, and a proposal of %d with its ruling", maxReason, maxProposal)
	}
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
