package trust

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/sig"
)

// An epoch that escrows saves a round in three steps:
//
//  1. Witnesses vote for it. A vote can be released, so it saves nothing.
//  2. Mirrors that hold its entries cosign it, on a quorum of votes. Their quorum makes the note escrowed.
//  3. Witnesses store the escrowed note, and only then cosign it.
//
// Two quorums of votes share an honest witness, and a quorum of mirrors holds an honest one. So escrowed
// notes form one chain, and each honest answer to a fence shows that a mirror has its entries.

// Errors of the steps.
var (
	ErrNotVoted    = errors.New("no quorum of witnesses has voted for it")
	ErrNotEscrowed = errors.New("no quorum of mirrors has cosigned it")
)

// Escrows reports whether the epoch that r opens saves its rounds by vote, escrow and cosignature.
// In any other epoch, earlier releases cosigned a round at first sight. It now takes no changes.
func (r *Record) Escrows() bool { return r.V2 && len(r.Config.Mirrors.Members) > 0 }

// Escrows reports whether e saves its rounds by vote, escrow and cosignature.
func (e *Epoch) Escrows() bool { return e.Record.Escrows() }

const voteHeader = "cadastre vote v1\n"

// voteID is the key ID on a vote's line. signed-note keeps the type 0xff, followed by a
// longer identifier, for signatures that it does not define. Other verifiers skip the line.
func voteID(name string, key sig.PublicKey) uint32 {
	sum := sha256.Sum256(slices.Concat([]byte(name+"\n\xff"+voteHeader), key[:]))
	return binary.BigEndian.Uint32(sum[:])
}

func voteDigest(c checkpoint.Checkpoint) Hash {
	return sha256.Sum256(append([]byte(voteHeader), c.Text()...))
}

// SignVote returns a witness's vote for c, as a line of c's note.
func SignVote(c checkpoint.Checkpoint, name string, key *sig.PrivateKey) checkpoint.Signature {
	signature := key.Sign(voteDigest(c))
	return checkpoint.Signature{Name: name, ID: voteID(name, key.Public()), Data: signature[:]}
}

// FindVote returns the first of lines that claims to be w's vote, and whether it is a good one for c.
func (w Cosigner) FindVote(c checkpoint.Checkpoint, lines []checkpoint.Signature) (checkpoint.Signature, bool) {
	i := slices.IndexFunc(lines, w.claimsVote)
	if i < 0 {
		return checkpoint.Signature{}, false
	}
	return lines[i], w.verifyVote(c, lines[i])
}

func (w Cosigner) claimsVote(line checkpoint.Signature) bool {
	return line.Name == w.Name && line.ID == voteID(w.Name, w.Key)
}

func (w Cosigner) verifyVote(c checkpoint.Checkpoint, line checkpoint.Signature) bool {
	return len(line.Data) == len(sig.Signature{}) && sig.Verify(w.Key, voteDigest(c), sig.Signature(line.Data))
}

// CheckVotes is a mirror's check before it cosigns s: the log signed s, and a quorum of
// witnesses voted for it. A stock witness cannot vote, so a cosignature counts as a vote.
// An escrowed note passes too, since an honest mirror has counted its votes.
func (e *Epoch) CheckVotes(s *checkpoint.Signed) error { return e.CheckVotesWith(s, nil) }

// A Batch checks many signatures at once, with the verdicts of sig.Verify.
type Batch interface {
	Add(key *sig.PublicKey, digest *[32]byte, s *sig.Signature)
	// Verify returns the positions of the bad signatures, and empties the batch.
	Verify() (bad []int)
}

// CheckVotesWith is CheckVotes, and gives the votes to batch unless that is nil.
func (e *Epoch) CheckVotesWith(s *checkpoint.Signed, batch Batch) error {
	if _, err := e.CheckEscrow(s); !errors.Is(err, ErrNotEscrowed) {
		return err
	}
	// Each witness has one line checked, so a long note costs no more than an honest one.
	var lines []checkpoint.Signature
	seen, digest, votes := map[string]bool{}, [32]byte(voteDigest(s.Checkpoint)), 0
	for _, line := range s.Signatures {
		m := e.members[line.Name]
		if m.role != Witness || seen[line.Name] {
			continue
		}
		switch isVote := m.claimsVote(line); {
		case isVote && batch != nil && len(line.Data) == len(sig.Signature{}):
			batch.Add(&m.Key, &digest, (*sig.Signature)(line.Data))
			votes++
		case isVote || m.ref == line.Ref():
			lines = append(lines, line)
		default:
			continue
		}
		seen[line.Name] = true
	}
	if batch != nil {
		votes -= len(batch.Verify())
	}
	good := verifyEach(lines, func(line checkpoint.Signature) bool {
		m := e.members[line.Name]
		return m.NoteKey().Verify(s.Checkpoint, line) || m.claimsVote(line) && m.verifyVote(s.Checkpoint, line)
	})
	votes += len(slices.DeleteFunc(good, func(ok bool) bool { return !ok }))
	if need := e.Config.Witnesses.Quorum; votes < need {
		return fmt.Errorf("checkpoint %d:%d: %w: it has %d votes, and needs %d", e.Number, s.Size, ErrNotVoted, votes, need)
	}
	return nil
}

// CheckEscrow checks that the log signed s and that a quorum of mirrors cosigned it. It returns
// the escrowed note, which is s with those lines only: its size does not grow with the witnesses.
func (e *Epoch) CheckEscrow(s *checkpoint.Signed) (*checkpoint.Signed, error) {
	logSignature, err := e.CheckLog(s)
	if err != nil {
		return nil, err
	}
	need := e.Config.Mirrors.Quorum
	var kept []checkpoint.Signature
	for _, line := range e.claimed(s) {
		if m := e.members[line.Name]; len(kept) < need && m.role == Mirror && m.NoteKey().Verify(s.Checkpoint, line) {
			kept = append(kept, line)
		}
	}
	if need == 0 || len(kept) < need {
		return nil, fmt.Errorf("checkpoint %d:%d: %w: it has %d of the %d that it needs", e.Number, s.Size, ErrNotEscrowed, len(kept), max(need, 1))
	}
	return e.Signed(s.Tree, logSignature).With(kept...), nil
}

// EscrowOf returns s as CheckEscrow does, if s is an escrowed note of the tree t. Otherwise it returns nil.
func (e *Epoch) EscrowOf(t checkpoint.Tree, s *checkpoint.Signed) *checkpoint.Signed {
	if s == nil || s.Tree != t {
		return nil
	}
	note, _ := e.CheckEscrow(s) // nil with any error
	return note
}

// checkEscrowedHead checks that the head of r, the record after e, is at an honest mirror.
// A record that abandons answers is the trustees' cut, for when no such head can be had.
func (e *Epoch) checkEscrowedHead(r *Record) error {
	switch {
	case r.Escrow != nil && !e.Escrows():
		return fmt.Errorf("it holds an escrowed note, and epoch %d has none", e.Number)
	case r.Escrow != nil && e.EscrowOf(r.Head, r.Escrow) == nil:
		return errors.New("its escrowed note is not its head, signed by the log and a quorum of mirrors")
	case r.Escrow == nil && e.Escrows() && r.Head != e.Record.Head && len(r.Abandoned) == 0:
		return fmt.Errorf("its head: %w", ErrNotEscrowed)
	}
	return nil
}
