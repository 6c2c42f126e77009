package entry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
)

// MaxEvidence is the most documents that one transfer names.
const MaxEvidence = 16

// AddNumbers gives the pool numbers that nobody holds.
type AddNumbers struct{ Range number.Range }

// Transfer moves numbers between two holders, who both sign it. Allocation,
// return, merger and moves between registries are all transfers.
type Transfer struct {
	From, To HolderID
	Range    number.Range
	// KeepAssignments says whether assignments in the range go along.
	KeepAssignments bool
	// Expires is the Unix time after which a leader refuses it, or 0 for never.
	Expires  uint64
	Evidence []Hash
}

// AddEvidence attaches a document to numbers that Holder holds.
type AddEvidence struct {
	Holder   HolderID
	Range    number.Range
	Document Hash
}

// Withdraw cancels, for one of its parties, a transfer that is signed but not logged.
type Withdraw struct {
	Holder   HolderID
	Transfer ID
}

// Code implements Op.
func (*AddNumbers) Code() Code { return CodeAddNumbers }

// Parties implements Op.
func (*AddNumbers) Parties() []HolderID { return []HolderID{Pool} }

func (o *AddNumbers) append(b []byte) []byte { return o.Range.Append(b) }

func (o *AddNumbers) read(r *codec.Reader) { o.Range = r.Range() }

func (o *AddNumbers) String() string { return fmt.Sprintf("add %s to the pool", o.Range) }

// Code implements Op.
func (*Transfer) Code() Code { return CodeTransfer }

// Parties implements Op.
func (o *Transfer) Parties() []HolderID { return []HolderID{o.From, o.To} }

func (o *Transfer) append(b []byte) []byte {
	b = o.Range.Append(append(append(b, o.From[:]...), o.To[:]...))
	b = binary.AppendUvarint(codec.AppendBool(b, o.KeepAssignments), o.Expires)
	b = binary.AppendUvarint(b, uint64(len(o.Evidence)))
	for _, h := range o.Evidence {
		b = append(b, h[:]...)
	}
	return b
}

func (o *Transfer) read(r *codec.Reader) {
	*o = Transfer{From: r.Hash(), To: r.Hash(), Range: r.Range(), KeepAssignments: r.Bool(), Expires: r.Uint(), Evidence: o.Evidence[:0]}
	for range r.Count(32) {
		o.Evidence = append(o.Evidence, r.Hash())
	}
	if o.From == o.To {
		r.Fail(errors.New("its two parties are the same holder"))
	}
	if len(o.Evidence) > MaxEvidence {
		r.Fail(fmt.Errorf("it names %d documents, and the limit is %d", len(o.Evidence), MaxEvidence))
	}
}

func (o *Transfer) String() string {
	assignments := "dropping"
	if o.KeepAssignments {
		assignments = "with"
	}
	s := fmt.Sprintf("transfer %s from %s to %s, %s its assignments", o.Range, o.From.Short(), o.To.Short(), assignments)
	for _, h := range o.Evidence {
		s += ", evidence " + h.Short()
	}
	if o.Expires != 0 {
		s += ", until " + time.Unix(int64(min(o.Expires, 1<<37)), 0).UTC().Format(time.RFC3339)
	}
	return s
}

// Code implements Op.
func (*AddEvidence) Code() Code { return CodeAddEvidence }

// Parties implements Op.
func (o *AddEvidence) Parties() []HolderID { return []HolderID{o.Holder} }

func (o *AddEvidence) append(b []byte) []byte {
	return append(o.Range.Append(append(b, o.Holder[:]...)), o.Document[:]...)
}

func (o *AddEvidence) read(r *codec.Reader) { *o = AddEvidence{r.Hash(), r.Range(), r.Hash()} }

func (o *AddEvidence) String() string {
	return fmt.Sprintf("add evidence %s to %s for %s", o.Document.Short(), o.Range, o.Holder.Short())
}

// Code implements Op.
func (*Withdraw) Code() Code { return CodeWithdraw }

// Parties implements Op.
func (o *Withdraw) Parties() []HolderID { return []HolderID{o.Holder} }

func (o *Withdraw) append(b []byte) []byte {
	return append(append(b, o.Holder[:]...), o.Transfer[:]...)
}

func (o *Withdraw) read(r *codec.Reader) { *o = Withdraw{r.Hash(), r.Hash()} }

func (o *Withdraw) String() string {
	return fmt.Sprintf("withdraw transfer %s for %s", o.Transfer.Short(), o.Holder.Short())
}
