package trust

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/sig"
)

// An Epoch is a verified record and what follows from it. It is read-only.
type Epoch struct {
	Number  uint64
	Record  *Record
	Digest  Hash
	Origin  string // first line of its checkpoints: REGISTRY/NUMBER/DIGEST
	Context Hash   // what changes are signed for
	Config  Config // the record's, with the chain's Addresses applied

	members   map[string]member
	addresses Addresses
	// inFile has the digests of the records that the addresses came with, and so do not give way to.
	inFile map[Hash]bool
}

// Role is what a cosigner's signature means.
type Role int

// The roles.
const (
	NoRole  Role = iota
	Witness      // "this history only grew"
	Mirror       // "I hold these entries"
)

type member struct {
	Cosigner
	role Role
	ref  checkpoint.KeyRef
}

func newEpoch(r *Record, context Hash, addresses Addresses) *Epoch {
	e := &Epoch{Number: r.Epoch, Record: r, Digest: r.Digest(), Context: context, Config: addresses.apply(&r.Config), addresses: addresses}
	e.Origin = fmt.Sprintf("%s/%d/%s", r.Registry, r.Epoch, e.Digest)
	e.members = make(map[string]member)
	for role, g := range map[Role]Group{Witness: e.Config.Witnesses, Mirror: e.Config.Mirrors} {
		for _, m := range g.Members {
			e.members[m.Name] = member{m, role, m.NoteKey().Ref()}
		}
	}
	return e
}

// NumberOf returns the number that a checkpoint claims, verifying nothing.
// The epoch is 0 if the origin is not a registry's.
func NumberOf(c checkpoint.Checkpoint) checkpoint.Number {
	n := checkpoint.Number{Size: c.Size}
	if parts := strings.Split(c.Origin, "/"); len(parts) >= 3 {
		if epoch, err := strconv.ParseUint(parts[len(parts)-2], 10, 62); err == nil {
			n.Epoch = epoch
		}
	}
	return n
}

// Cosigner returns the witness or mirror with this name, or NoRole.
func (e *Epoch) Cosigner(name string) (Cosigner, Role) {
	m := e.members[name]
	return m.Cosigner, m.role
}

// CosignerByKey returns the witness or mirror with this key, or NoRole.
func (e *Epoch) CosignerByKey(key sig.PublicKey) (Cosigner, Role) {
	for _, g := range []Group{e.Config.Witnesses, e.Config.Mirrors} {
		if i := slices.IndexFunc(g.Members, func(m Cosigner) bool { return m.Key == key }); i >= 0 {
			return e.Cosigner(g.Members[i].Name)
		}
	}
	return Cosigner{}, NoRole
}

// LogKey returns the key that checks the log's own signature.
func (e *Epoch) LogKey() checkpoint.Key {
	return checkpoint.Key{Name: e.Origin, Type: checkpoint.LogKey, Public: e.Config.LogKey}
}

// Signer returns the signer of e's checkpoints, if key is e's log key.
func (e *Epoch) Signer(key *sig.PrivateKey) (*checkpoint.Signer, error) {
	if key.Public() != e.Config.LogKey {
		return nil, fmt.Errorf("the log key of epoch %d is %s, not %s", e.Number, e.Config.LogKey, key.Public())
	}
	return checkpoint.NewSigner(e.Origin, key), nil
}

// Signed rebuilds a checkpoint of e from its tree and the log's signature.
func (e *Epoch) Signed(t checkpoint.Tree, logSignature sig.Signature) *checkpoint.Signed {
	return &checkpoint.Signed{
		Checkpoint: checkpoint.Checkpoint{Origin: e.Origin, Tree: t},
		Signatures: []checkpoint.Signature{{Name: e.Origin, ID: e.LogKey().Ref().ID, Data: logSignature[:]}},
	}
}

// ErrLogSignature means that a checkpoint lacks its log's good signature.
var ErrLogSignature = errors.New("no good signature by the log key")

// CheckLog checks that s is a checkpoint of e that the log key signed, and
// returns that signature. It does not look at cosignatures.
func (e *Epoch) CheckLog(s *checkpoint.Signed) (sig.Signature, error) {
	if s.Origin != e.Origin {
		return sig.Signature{}, fmt.Errorf("%w: %.200q", ErrUnknownOrigin, s.Origin)
	}
	line, ok := e.LogKey().Find(s.Checkpoint, s.Signatures)
	switch {
	case !ok:
		return sig.Signature{}, fmt.Errorf("checkpoint %d:%d: %w", e.Number, s.Size, ErrLogSignature)
	case s.Extension != "":
		return sig.Signature{}, fmt.Errorf("checkpoint %d:%d has extension lines, and a registry's have none", e.Number, s.Size)
	case s.Size <= e.Record.Head.Size:
		return sig.Signature{}, fmt.Errorf("checkpoint %d:%d ends before its epoch's record starts, at entry %d",
			e.Number, s.Size, e.Record.Head.Size)
	}
	return sig.Signature(line.Data), nil
}

// CheckNext checks all that r itself can show, as the record after e, but its own
// signatures. Whether its head holds what the witnesses cosigned takes hashes of
// the log: see CheckDraft, without which no trustee may sign.
func (e *Epoch) CheckNext(r *Record) error {
	if err := r.Check(); err != nil {
		return err
	}
	old := e.Record
	var err error
	switch {
	case r.Registry != old.Registry || e.Number == 1 && r.Epoch == 2 && r.Previous != e.Digest:
		err = fmt.Errorf("it does not follow %s, so it is of another registry: check the trust file", e.Origin)
	case r.Epoch != e.Number+1 || r.Previous != e.Digest:
		err = fmt.Errorf("it does not follow %s", e.Origin)
	case r.Version() < old.Version():
		err = fmt.Errorf("it is of version %d, and that of epoch %d is of version %d", r.Version(), e.Number, old.Version())
	case r.Head.Size < old.Head.Size || r.Head.Size == old.Head.Size && r.Head != old.Head:
		err = fmt.Errorf("its head does not extend that of epoch %d, at size %d", e.Number, old.Head.Size)
	case r.Kind == Recovery && r.Config.LogKey == old.Config.LogKey:
		err = errors.New("a recovery needs a new log key")
	default:
		if err = e.CheckFence(r.Fence); err == nil {
			err = cmp.Or(e.checkAnswers(r), e.checkEscrowedHead(r))
		}
	}
	if err != nil {
		return fmt.Errorf("record of epoch %d: %w", r.Epoch, err)
	}
	return nil
}

// checkAnswers checks that a quorum of e's witnesses is fenced, and that their
// answers do not rule the head out. A size can do no more than that.
func (e *Epoch) checkAnswers(r *Record) error {
	seen, good := make(map[string]bool), make(map[logged]bool)
	for _, a := range r.Answers {
		if seen[a.Cosigner] {
			return fmt.Errorf("%s answers twice", a.Cosigner)
		}
		seen[a.Cosigner] = true
		if err := e.checkAnswer(r.Fence, a, good); err != nil {
			return err
		}
	}
	possible := e.answersIn(r, func(t checkpoint.Tree) bool {
		if t.Size < r.Head.Size || t == r.Head {
			return true
		}
		if e.Escrows() { // no round is in doubt, so only a cut that names an answer leaves it out
			return slices.Contains(r.Abandoned, t)
		}
		return r.GivesUp() || slices.Contains(r.Unsaved, t)
	})
	if need := e.Config.Witnesses.Quorum; len(possible.Witnesses) < need {
		return fmt.Errorf("%d witnesses answered the fence within its head, and %d must", len(possible.Witnesses), need)
	}
	return nil
}
