package site

import (
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/store/archive"
)

// ForgeUnsealed has a batch cosigned without its seal, and returns that checkpoint.
func (s *Site) ForgeUnsealed(batch func(*intruder.Intruder)) *checkpoint.Signed {
	size := s.Forge(s.Disk, false, batch).Size - 1
	a := Must(archive.Open(s.Disk, archive.Options{}))
	tree := checkpoint.Tree{Size: size, Root: Must(a.Log.Root(size))}
	s.Check(a.Close())
	in := Must(intruder.Break(s.Disk, s.Founding, s.LogKey))
	cosigned := Must(in.CosignEverywhere(s.Context(), Must(s.Founding.Current().Signer(s.LogKey)).Sign(tree)))
	s.Check(in.Close())
	return cosigned.Signed
}
