package trust

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// Kind is why an epoch was opened.
type Kind string

// The kinds of record.
const (
	Founding Kind = "founding"
	Recovery Kind = "recovery"
	// Upkeep changes only the Config. It holds no state root, or routine work
	// would certify a state that nobody audited.
	Upkeep Kind = "upkeep"
)

// Lines numbers the kinds of line that this release reads in a record. A cosigner
// refuses a record with a line that it does not know, so it reports this number.
const Lines = LinesV3

// LinesV2 is the number from which a cosigner or replica reads records of version 2, and knows the calls of an epoch that escrows.
const LinesV2 = 2

// LinesV3 is the number from which it reads records of version 3.
const LinesV3 = 3

// A Record opens an epoch. Epoch.Draft starts one; fill it in, then sign it.
// Once in a Chain it must not be changed.
type Record struct {
	// V2 says that the record is of version 2 or later, as every later one then is. With
	// mirrors, its epoch saves rounds in three steps: see [Record.Escrows].
	V2       bool
	Registry string
	Epoch    uint64
	Kind     Kind
	Previous Hash            // digest of the record before; zero at the founding
	Head     checkpoint.Tree // the history that the epoch continues
	Config   Config

	// Edge is the hashes of the head's complete subtrees, largest first. A record that has
	// it is of version 3, as every later one then is.
	Edge []checkpoint.Hash
	// Bases are the vouched bases that the record carries on, in order. Only version 3 has any.
	Bases []SignedBase

	// Founding and recovery only.
	Pool      entry.Setup // the registrar's keys
	StateRoot Hash

	// Founding only: the start of the import's hash chain, or zero.
	Import Hash

	// Recovery only.
	Ruling         rules.Ruling // this recovery's own; earlier ones stay in force
	QuarantineRoot Hash
	// VerdictIndex, unless zero, commits to the verdicts by holder and by range: see
	// package verdictindex. Only a record of version 2 can have one.
	VerdictIndex Hash
	// Operators are the keys that the trustees know to be made for after this recovery. A node that cannot
	// date an operator's key goes by them. The list gives no powers by itself. Only version 2 has it.
	Operators []sig.PublicKey
	// KeptIrregular counts the irregular changes that the trustees let stand. It changes no state.
	KeptIrregular uint64
	// Adopted, unless zero, is the root of the verdicts that stood in for those of the
	// recovery before, of which every copy was lost.
	Adopted   Hash
	Lost      []Hole            // witnessed entries that no copy held
	Abandoned []checkpoint.Tree // answered branches that the head leaves out by a ruling
	// Unsaved are answered branches that the head leaves out since the answers prove that
	// nothing on them was saved. They are listed only if less than a quorum is within the head.
	Unsaved []checkpoint.Tree

	// All but the founding: the order that closed the epoch before, and the
	// witnesses' and mirrors' answers to it.
	Fence   *Fence
	Answers []Answer
	// Escrow is the head's escrowed note, as CheckEscrow returns it, if the epoch before
	// escrows. A head that is still that epoch's own has none, and a cut needs none.
	Escrow *checkpoint.Signed

	Signatures Approvals

	// Proofs show a trustee that the head contains the answers. They are not
	// signed or logged, and only MarshalDraft writes them.
	Proofs []Prefix
	// Branches show how the longer answers bear on the head, and Cosigned is the newest
	// checkpoint within it that a quorum of witnesses cosigned, or nil. They travel as Proofs do.
	Branches []Branch
	Cosigned *checkpoint.Signed
	// Vouches show a trustee that the closing epoch vouched for the Bases. They travel as Proofs do.
	Vouches []*Vouch
	// Briefing tells a trustee what a recovery's roots stand for, or how an upkeep's head
	// ends. It travels as Proofs do, and whoever uses it must check it against the record.
	Briefing []byte
}

// A Hole is the entries [First, End), of which only the Merkle hash survives.
type Hole struct {
	First uint64          `json:"first"`
	End   uint64          `json:"end"`
	Hash  checkpoint.Hash `json:"hash"`
}

// Draft starts the record that follows e, with e's config. After one of version 3 it needs SetEdge.
func (e *Epoch) Draft(kind Kind, head checkpoint.Tree, fence *Fence, answers []Answer) *Record {
	return &Record{
		V2: e.Record.V2, Registry: e.Record.Registry, Epoch: e.Number + 1, Kind: kind, Previous: e.Digest,
		Head: head, Config: e.Config.Clone(), Fence: fence, Answers: slices.Clone(answers),
	}
}

// GivesUp reports whether the trustees ruled to go on without some entries
// that may have been saved.
func (r *Record) GivesUp() bool { return len(r.Lost)+len(r.Abandoned) > 0 }

// Context returns what changes are signed for from a founding or a recovery
// onwards. It needs only Registry, Epoch, Previous, Head and the log key, so it
// is known before the roots are. Upkeep keeps the context: see Epoch.Context.
func (r *Record) Context() Hash {
	return sha256.Sum256(fmt.Appendf(nil, "cadastre context v1\n%s\n%d\n%s\n%d\n%s\n%s\n",
		r.Registry, r.Epoch, r.Previous, r.Head.Size, r.Head.Root, r.Config.LogKey))
}

// Digest implements Statement. It identifies the record.
func (r *Record) Digest() Hash { return sha256.Sum256(r.body().Bytes()) }

// Sign implements Statement.
func (r *Record) Sign(key *sig.PrivateKey) {
	r.Signatures.Add(Approval{key.Public(), key.Sign(r.Digest())})
}

func (r *Record) approvals() *Approvals { return &r.Signatures }

// Check refuses a record that is wrong in itself, whoever signs it.
func (r *Record) Check() error {
	if err := errors.Join(CheckName(r.Registry), r.Config.Check(), r.checkKind(), r.checkV3()); err != nil {
		return fmt.Errorf("record of epoch %d: %w", r.Epoch, err)
	}
	return nil
}

func (r *Record) checkKind() error {
	var zero Hash
	founding := r.Kind == Founding
	switch {
	case !founding && r.Kind != Recovery && r.Kind != Upkeep:
		return fmt.Errorf("unknown kind %.40q", r.Kind)
	case founding && (r.Epoch != 1 || r.Previous != zero || r.Head != checkpoint.EmptyTree() || r.Fence != nil || len(r.Answers) > 0):
		return errors.New("a founding is epoch 1, starts from the empty tree and follows nothing")
	case !founding && (r.Epoch < 2 || r.Fence == nil || r.Import != zero):
		return errors.New("a later epoch needs a fence order, and cannot import")
	case (r.Kind == Upkeep) != (r.StateRoot == zero):
		return errors.New("a founding or a recovery holds a state root, and upkeep holds none")
	case r.Escrow != nil && (founding || !r.V2):
		return errors.New("only a record of version 2 that follows an epoch holds an escrowed note")
	case r.VerdictIndex != zero && (r.Kind != Recovery || !r.V2):
		return errors.New("only a recovery's record of version 2 can index verdicts")
	case len(r.Operators) > 0 && (r.Kind != Recovery || !r.V2):
		return errors.New("only a recovery's record of version 2 can name operators")
	case r.Kind == Upkeep && len(r.Pool.Contacts) > 0:
		return errors.New("upkeep cannot set the pool's contacts")
	case r.Kind != Recovery && (r.QuarantineRoot != zero || r.Adopted != zero || r.GivesUp() || len(r.Unsaved) > 0 || !r.Ruling.IsEmpty() || r.KeptIrregular > 0):
		return errors.New("only a recovery can rule, quarantine or give up entries")
	}
	if err := r.Pool.Check(); err != nil && r.Kind != Upkeep {
		return fmt.Errorf("the pool's contacts: %w", err)
	}
	if stretch := r.Ruling.VoidIrregular; stretch != nil {
		if err := stretch.Check(r.Head.Size); err != nil {
			return fmt.Errorf("the irregular changes to void: %w", err)
		}
	}
	for _, h := range r.Lost {
		if h.First >= h.End || h.End > r.Head.Size {
			return fmt.Errorf("the lost range [%d, %d) is empty or outside the head", h.First, h.End)
		}
	}
	return nil
}
