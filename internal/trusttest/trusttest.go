// Package trusttest founds registries for tests: seeded keys, signed statements,
// and a log of made-up entries. It does no I/O.
package trusttest

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Key returns the key of whoever has this name: "trustee-0", "witness-7",
// "mirror-1", "registrar", or "log-N" for epoch N.
func Key(name string) *sig.PrivateKey { return sig.KeyFromSeed(sha256.Sum256([]byte(name))) }

// Group returns n cosigners named ROLE-0, ROLE-1 and so on, without URLs.
func Group(role string, n, quorum int) trust.Group {
	g := trust.Group{Quorum: quorum}
	for i := range n {
		name := fmt.Sprintf("%s-%d", role, i)
		g.Members = append(g.Members, trust.Cosigner{Name: name, Key: Key(name).Public()})
	}
	return g
}

// Founding returns an unsigned founding record with 3 of 5 trustees.
func Founding(witnesses, quorum, mirrors int) *trust.Record {
	r := &trust.Record{
		Registry: "registry.example", Epoch: 1, Kind: trust.Founding, Head: checkpoint.EmptyTree(), StateRoot: trust.Hash{1},
		Pool: entry.Setup{
			Contacts:          []entry.Contact{{Key: Key("registrar").Public(), Roles: entry.AllRoles}},
			TransferThreshold: 1,
			ManageThreshold:   1,
		},
		Config: trust.Config{
			Rules: rules.Version, LogKey: Key("log-1").Public(), TrusteeQuorum: 3,
			Witnesses: Group("witness", witnesses, quorum), Mirrors: Group("mirror", mirrors, min(mirrors, mirrors/2+1)),
		},
	}
	for _, t := range Group("trustee", 5, 3).Members {
		r.Config.Trustees = append(r.Config.Trustees, trust.Trustee{Name: t.Name, Key: t.Key})
	}
	return r
}

// Escrowing is Founding with one mirror, for an epoch that escrows and so can grow.
func Escrowing(witnesses, quorum int) *trust.Record {
	r := Founding(witnesses, quorum, 1)
	r.V2 = true
	return r
}

// Approve signs s with three trustees' keys.
func Approve[S trust.Statement](s S) S {
	for i := range 3 {
		s.Sign(Key(fmt.Sprintf("trustee-%d", i)))
	}
	return s
}

// Found approves a founding record and starts its chain.
func Found(t testing.TB, founding *trust.Record) *trust.Chain {
	t.Helper()
	chain, err := trust.NewChain(Approve(founding))
	if err != nil {
		t.Fatal(err)
	}
	return chain
}

// Sign signs tree with e's log key.
func Sign(e *trust.Epoch, tree checkpoint.Tree) *checkpoint.Signed {
	return checkpoint.NewSigner(e.Origin, Key(fmt.Sprintf("log-%d", e.Number))).Sign(tree)
}

// Cosign adds the cosignatures of members to s.
func Cosign(s *checkpoint.Signed, at time.Time, members ...trust.Cosigner) *checkpoint.Signed {
	var lines []checkpoint.Signature
	for _, m := range members {
		lines = append(lines, checkpoint.NewSigner(m.Name, Key(m.Name)).Cosign(s.Checkpoint, at))
	}
	return s.With(lines...)
}

// Vote adds the votes of members to s.
func Vote(s *checkpoint.Signed, members ...trust.Cosigner) *checkpoint.Signed {
	var lines []checkpoint.Signature
	for _, m := range members {
		lines = append(lines, trust.SignVote(s.Checkpoint, m.Name, Key(m.Name)))
	}
	return s.With(lines...)
}

// Escrow returns the escrowed note of tree, cosigned by the first of e's mirrors.
func Escrow(e *trust.Epoch, tree checkpoint.Tree) *checkpoint.Signed {
	return Cosign(Sign(e, tree), time.Unix(1, 0), e.Config.Mirrors.Members[:e.Config.Mirrors.Quorum]...)
}

// Recovery returns the unsigned record that follows e. A bare quorum of e's
// witnesses answered the fence with head.
func Recovery(e *trust.Epoch, head checkpoint.Tree) *trust.Record {
	order := Approve(e.Fence("test"))
	var answers []trust.Answer
	for _, w := range e.Config.Witnesses.Members[:e.Config.Witnesses.Quorum] {
		a := trust.Answer{Cosigner: w.Name, Tree: head}
		if head != e.Record.Head {
			a.LogSignature = sig.Signature(Sign(e, head).Signatures[0].Data)
		}
		a.Sign(order, Key(w.Name))
		answers = append(answers, a)
	}
	r := e.Draft(trust.Recovery, head, order, answers)
	r.Config.LogKey = Key(fmt.Sprintf("log-%d", r.Epoch)).Public()
	if e.Escrows() && head != e.Record.Head {
		r.Escrow = Escrow(e, head)
	}
	r.Pool = e.Record.Pool
	r.StateRoot = trust.Hash{2}
	return r
}

// Base names a made-up base of this size.
func Base(size uint64) trust.BaseID {
	return trust.BaseID{Size: size, Digest: sha256.Sum256(fmt.Append(nil, "base", size))}
}

// Vouch returns the vouches for that base in the chain's newest epoch, one from each of these trustees.
func Vouch(chain *trust.Chain, size uint64, trustees ...int) (vouches []*trust.Vouch) {
	for _, i := range trustees {
		v := chain.Vouch(chain.Current().Record, Base(size))
		v.Sign(Key(fmt.Sprintf("trustee-%d", i)))
		vouches = append(vouches, v)
	}
	return vouches
}

// Extend approves r and adds it to chain.
func Extend(t testing.TB, chain *trust.Chain, r *trust.Record) *trust.Chain {
	t.Helper()
	next, err := chain.Extend(Approve(r))
	if err != nil {
		t.Fatal(err)
	}
	return next
}

// A Log is a Merkle tree of made-up entries.
type Log struct{ hashes *merkle.Pyramid }

// NewLog returns a log of size entries. Two logs agree on the entries before the
// lower of their forks, and on no others unless the forks are equal.
func NewLog(size, fork uint64) Log {
	leaves := make([]merkle.Hash, size)
	for i := range size {
		text := fmt.Appendf(nil, "entry %d", i)
		if i >= fork {
			text = fmt.Appendf(text, " after a fork at %d", fork)
		}
		leaves[i] = merkle.Leaf(text)
	}
	return Log{merkle.NewPyramid(0, 0, leaves, nil)}
}

// Tree returns the tree of the first size entries.
func (l Log) Tree(size uint64) checkpoint.Tree {
	root, err := merkle.Root(l.hashes, size)
	if err != nil {
		panic(err)
	}
	return checkpoint.Tree{Size: size, Root: root}
}

// Hash implements trust.Hashes.
func (l Log) Hash(level int, n uint64) (checkpoint.Hash, error) { return l.hashes.Hash(level, n) }

// Prove returns a consistency proof.
func (l Log) Prove(old, size uint64) ([]checkpoint.Hash, error) {
	return merkle.ProveConsistency(l.hashes, old, size)
}

// Proof is Prove for sizes that are known to be good.
func (l Log) Proof(old, size uint64) []checkpoint.Hash {
	if old == 0 || old >= size {
		return nil
	}
	proof, err := l.Prove(old, size)
	if err != nil {
		panic(err)
	}
	return proof
}
