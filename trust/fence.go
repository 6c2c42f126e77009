package trust

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/sig"
)

// A Fence orders witnesses and mirrors never again to cosign for an epoch or
// any earlier one, whether it was opened or not. Epoch.Fence drafts one.
type Fence struct {
	Registry   string
	Epoch      uint64
	Record     Hash   // digest of the epoch's record
	Reason     string // for people only
	Signatures Approvals

	// Briefing tells a trustee what is to follow the fence. It is not signed or logged, and only
	// MarshalDraft writes it. Whoever uses it must check it against Reason.
	Briefing []byte `json:"-"`
}

// Fence drafts the order that closes e.
func (e *Epoch) Fence(reason string) *Fence {
	return &Fence{Registry: e.Record.Registry, Epoch: e.Number, Record: e.Digest, Reason: reason}
}

func (f *Fence) body() *text {
	t := new(text)
	t.line(fenceHeader)
	t.line("registry %s", f.Registry)
	t.line("epoch %d", f.Epoch)
	t.line("record %s", f.Record)
	t.line("reason %+q", f.Reason)
	return t
}

// Digest implements Statement.
func (f *Fence) Digest() Hash { return sha256.Sum256(f.body().Bytes()) }

// Marshal implements Statement.
func (f *Fence) Marshal() []byte {
	t := f.body()
	f.Signatures.write(t, "signature")
	return t.Bytes()
}

// Sign implements Statement.
func (f *Fence) Sign(key *sig.PrivateKey) {
	f.Signatures.Add(Approval{key.Public(), key.Sign(f.Digest())})
}

func (f *Fence) approvals() *Approvals { return &f.Signatures }

// ParseFence reads what Fence.Marshal writes. It checks no signature.
func ParseFence(file []byte) (*Fence, error) {
	s, err := onlySection(file, fenceHeader)
	if err != nil {
		return nil, err
	}
	f, err := readFence(s)
	if err == nil {
		f.Briefing = readPieces(file, briefingMark)
	}
	return f, err
}

func readFence(s section) (*Fence, error) {
	f := new(Fence)
	err := s.each(func(keyword string, l *line) {
		switch keyword {
		case "registry":
			f.Registry = l.word()
			l.fail(CheckName(f.Registry))
		case "epoch":
			f.Epoch = l.uint()
		case "record":
			f.Record = l.hash()
		case "reason":
			f.Reason = l.quoted()
		case "signature":
			f.Signatures.read(l)
		default:
			l.fail(errors.New("unknown keyword"))
		}
	})
	if err != nil {
		return nil, err
	}
	return f, s.matches(f.Marshal())
}

// CheckFence checks that f closes e, on the word of e's trustees.
func (e *Epoch) CheckFence(f *Fence) error {
	if f.Registry != e.Record.Registry || f.Epoch != e.Number || f.Record != e.Digest {
		return fmt.Errorf("the fence order is for epoch %d of %s (record %s), not for %s", f.Epoch, f.Registry, f.Record, e.Origin)
	}
	if err := e.Config.Approved(f); err != nil {
		return fmt.Errorf("fence order for epoch %d: %w", f.Epoch, err)
	}
	return nil
}

// An Answer is a witness's or a mirror's word that it has accepted a fence,
// and of where its history ends. Epoch.CheckAnswer verifies one.
type Answer struct {
	Cosigner string
	// Tree is the last that it cosigned in the fenced epoch. If there is none,
	// it is the head in that epoch's record, and LogSignature is zero.
	Tree         checkpoint.Tree
	LogSignature sig.Signature
	Signature    sig.Signature
	// Escrow is Tree's escrowed note, from a witness of an epoch that escrows. It speaks for
	// itself, so the answer's signature does not cover it, and a record's answers omit it.
	// An answer without it counts all the same. Epoch.EscrowOf checks it.
	Escrow *checkpoint.Signed `json:",omitempty"`
}

// escrowMark starts the comments that carry an answer's escrowed note.
const escrowMark = "#escrow "

// Sign signs a as the answer to f.
func (a *Answer) Sign(f *Fence, key *sig.PrivateKey) { a.Signature = key.Sign(a.digest(f.Digest())) }

func (a *Answer) digest(fence Hash) Hash {
	return sha256.Sum256(fmt.Appendf(nil, "%s\n%s\n%s\n%d\n%s\n", answerHeader, fence, a.Cosigner, a.Tree.Size, a.Tree.Root))
}

func (a *Answer) write(t *text) {
	t.line("answer %s %d %s %x %x", a.Cosigner, a.Tree.Size, a.Tree.Root, a.LogSignature[:], a.Signature[:])
}

func readAnswer(l *line) Answer {
	a := Answer{Cosigner: l.word(), Tree: l.tree(), LogSignature: l.signature(), Signature: l.signature()}
	l.fail(CheckName(a.Cosigner))
	return a
}

// Marshal returns the file form.
func (a *Answer) Marshal() []byte {
	if a.Escrow == nil {
		return a.body()
	}
	return appendPieces(a.body(), escrowMark, a.Escrow.Bytes())
}

func (a *Answer) body() []byte {
	var t text
	t.line(answerHeader)
	a.write(&t)
	return t.Bytes()
}

// ParseAnswer reads what Answer.Marshal writes. It checks no signature.
func ParseAnswer(file []byte) (Answer, error) {
	s, err := onlySection(file, answerHeader)
	if err != nil {
		return Answer{}, err
	}
	var a Answer
	if err := s.each(func(_ string, l *line) { a = readAnswer(l) }); err != nil {
		return Answer{}, err
	}
	a.Escrow, _ = checkpoint.Parse(readPieces(file, escrowMark)) // a garbled one is only a comment
	return a, s.matches(a.body())
}

// CheckAnswer checks that a is the answer of one of e's cosigners to f, and
// that the log key signed the checkpoint in it. Epoch.Cosigner gives its role.
func (e *Epoch) CheckAnswer(f *Fence, a Answer) error { return e.checkAnswer(f, a, map[logged]bool{}) }

// logged is a tree with the log's signature. Most answers to a fence share one.
type logged struct {
	tree      checkpoint.Tree
	signature sig.Signature
}

func (e *Epoch) checkAnswer(f *Fence, a Answer, good map[logged]bool) error {
	m, role := e.Cosigner(a.Cosigner)
	if role == NoRole {
		return fmt.Errorf("%.200q is not a witness or mirror in epoch %d", a.Cosigner, e.Number)
	}
	if f.Record != e.Digest || !sig.Verify(m.Key, a.digest(f.Digest()), a.Signature) {
		return fmt.Errorf("the answer in the name of %s is not signed by it for this fence order", m.Name)
	}
	last := logged{a.Tree, a.LogSignature}
	if good[last] || last == (logged{tree: e.Record.Head}) {
		return nil
	}
	if _, err := e.CheckLog(e.Signed(a.Tree, a.LogSignature)); err != nil {
		return fmt.Errorf("answer of %s: %w", m.Name, err)
	}
	good[last] = true
	return nil
}
