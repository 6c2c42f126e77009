package site

import (
	"context"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/node/mirror"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

// Forge adds a sealed batch to an archive, and has it cosigned or not.
func (s *Site) Forge(dir string, cosign bool, batch func(*intruder.Intruder)) *checkpoint.Signed {
	in := Must(intruder.Break(dir, s.Founding, s.LogKey))
	defer func() { s.Check(in.Close()) }()
	batch(in)
	if cosign {
		return Bare(s.Save(in).Signed)
	}
	return Must(in.Seal())
}

// Save seals an intruder's batch in the founding epoch, and has every cosigner that runs cosign it.
func (s *Site) Save(in *intruder.Intruder) *trust.Verified {
	signed := Must(in.Seal())
	if !s.Founding.Current().Escrows() {
		s.cosignedEarlier(in.Prove, signed, slices.DeleteFunc(slices.Clone(s.Witnesses), func(n *cluster.Node) bool { return !s.Running(n) })...)
	}
	return Must(in.CosignEverywhere(s.Context(), signed))
}

// Clone copies an archive.
func (s *Site) Clone(dir string) string {
	to := s.TempDir()
	s.Check(archive.Clone(dir, to))
	return to
}

// Branch leads some witnesses down a branch of n junk entries. It returns the only
// copy of the branch, and its checkpoint with their cosignatures.
func (s *Site) Branch(n int, witnesses ...int) (string, *checkpoint.Signed) {
	dir := s.Clone(s.Disk)
	signed := s.Forge(dir, false, func(in *intruder.Intruder) { s.Check(in.Raw(slices.Repeat([][]byte{[]byte(dir)}, n)...)) })
	return dir, s.Show(dir, signed, witnesses...)
}

// Show has some witnesses cosign a checkpoint of the archive in dir.
func (s *Site) Show(dir string, signed *checkpoint.Signed, witnesses ...int) *checkpoint.Signed {
	a := Must(archive.Open(dir, archive.Options{}))
	client := cosign.NewClient(nil)
	defer func() {
		client.Close()
		s.Check(a.Close())
	}()
	if !s.Founding.Current().Escrows() {
		var nodes []*cluster.Node
		for _, i := range witnesses {
			nodes = append(nodes, s.Witnesses[i])
		}
		return s.cosignedEarlier(a.Log.ProveConsistency, signed, nodes...)
	}
	bare := signed
	for _, i := range witnesses {
		w := s.Founding.Current().Config.Witnesses.Members[i]
		size := func() uint64 {
			if recent := Must(client.Status(s.Context(), w, s.Founding)).Recent; len(recent) > 0 {
				return recent[len(recent)-1].Size
			}
			return 0
		}
		add := func(old uint64) (checkpoint.Signature, error) {
			proof := Must(a.Log.ProveConsistency(old, bare.Size))
			return intruder.InTerm(bare.Origin, w.Key, s.LogKey, func(term gate.Term) (checkpoint.Signature, error) {
				return client.AddCheckpoint(s.Context(), w, gate.Request{Old: old, Proof: proof, Signed: bare, Term: term})
			})
		}
		// A slow witness may yet get any of the last rounds between the two calls, since rounds overlap.
		old := size()
		line, err := add(old)
		for err != nil && size() != old {
			old = size()
			line, err = add(old)
		}
		s.Check(err)
		signed = signed.With(line)
	}
	return signed
}

// Push has one mirror take the log of an archive and cosign a checkpoint of it, and returns its reply.
func (s *Site) Push(a *archive.Archive, to int, signed *checkpoint.Signed, previous []byte) []byte {
	m := s.Founding.Current().Config.Mirrors.Members[to]
	var votes func(context.Context) ([]byte, error)
	if !s.Founding.Current().Escrows() { // A mirror of an earlier release needed none there.
		votes = func(context.Context) ([]byte, error) { return s.withEveryVote(signed).Bytes(), nil }
	}
	return Must(intruder.InTerm(signed.Origin, m.Key, s.LogKey, func(term gate.Term) ([]byte, error) {
		return mirror.NewPusher(s.Mirrors[to].URL, s.LogKey, nil).Push(s.Context(), mirror.Round{
			Log: a.Log, Documents: a.DocumentUntil, Records: a.Records(), Previous: previous, Checkpoint: signed.Bytes(), Term: term, Votes: votes,
		})
	}))
}

// Bare returns a checkpoint with only the log's signature.
func Bare(s *checkpoint.Signed) *checkpoint.Signed {
	return &checkpoint.Signed{Checkpoint: s.Checkpoint, Signatures: s.Signatures[:1]}
}
