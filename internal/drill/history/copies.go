package history

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// distribute turns the true log into what a recovery finds: the witnesses' disks,
// and the replicas', backups' and mirrors' copies as the intruder left them.
func (s *scene) distribute(ctx context.Context) (err error) {
	if s.master, err = archive.Open(s.dir.master(), archive.Options{}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.master.Close(), os.RemoveAll(s.dir.master())) }()
	head, err := s.cosigned(s.end.size, endOfHistory)
	if err != nil {
		return err
	}
	s.expected.Head = head.Tree
	if err := s.master.PutCheckpoint(head.Bytes()); err != nil {
		return err
	}
	s.log.Printf("showing the witnesses their checkpoints")
	shown := s.end
	if s.attack.ending != nil {
		shown = s.beforeLastRound()
	}
	if err := s.writeWitnesses(ctx, s.retainedUpTo(shown)); err != nil {
		return err
	}
	s.log.Printf("making the copies")
	indexMirrors := func() error { return s.indexMirrors(ctx) }
	for _, makeCopies := range []func() error{s.copyToReplicas, s.copyToBackups, s.copyToMirrors, indexMirrors, s.playEnding, s.alterEvidence} {
		if err := makeCopies(); err != nil {
			return err
		}
	}
	return s.attack.tamper(ctx, s)
}

func (s *scene) playEnding() error {
	if s.attack.ending == nil {
		return nil
	}
	return s.attack.ending(s.newEnding())
}

func (s *scene) appendTail(a *archive.Archive) error {
	return errors.Join(a.Documents.Put(s.tail.Documents...), a.Log.Append(s.tail.Entries))
}

func (s *scene) addCopy(from, name string, agreed uint64) error {
	s.expected.Sources = append(s.expected.Sources, Source{Name: name, Agreed: agreed})
	return archive.Clone(from, s.dir.Copy(name))
}

func (s *scene) source(name string) *Source {
	return &s.expected.Sources[slices.IndexFunc(s.expected.Sources, func(c Source) bool { return c.Name == name })]
}

// change opens a copy to write to it. That never alters a file that copies share.
func (s *scene) change(name string, do func(*archive.Archive) error) error {
	a, err := archive.Open(s.dir.Copy(name), archive.Options{})
	if err != nil {
		return err
	}
	return errors.Join(do(a), a.Close())
}

// copyToReplicas gives each replica the true log, the state that it seals, and the unwitnessed tail.
func (s *scene) copyToReplicas() error {
	first := Name("replica", 0)
	err := s.addCopy(s.dir.master(), first, s.end.size)
	if _, elsewhere := os.Stat(s.dir.sealedState()); err == nil && elsewhere == nil { // of a history in parts, only the last has it
		err = durable.Rename(s.dir.sealedState(), archive.StatePath(s.dir.Copy(first)))
	}
	if err == nil {
		err = s.change(first, func(a *archive.Archive) error {
			if err := s.appendTail(a); err != nil || s.attack.ending != nil {
				return err
			}
			return s.castWitnesses(a.Log)
		})
	}
	for i := 1; i < Replicas && err == nil; i++ {
		err = s.addCopy(s.dir.Copy(first), Name("replica", i), s.end.size)
	}
	return err
}

// copyToBackups takes one backup just before the intrusion, and one during it.
// A history in parts has none, since only one machine could tell where they end.
func (s *scene) copyToBackups() error {
	if s.spread {
		return nil
	}
	intrusion := s.plot.windows[actIntrusion]
	during := min(uint64(s.dice.between(1, int(intrusion.to-intrusion.from)/2)), segment.Size/4)
	clock := s.start
	for i, changes := range [Backups]uint64{intrusion.from - intrusion.from/50, intrusion.from + during} {
		clock.seek(changes)
		clock.finishBatch()
		if err := s.addCopy(s.dir.master(), Name("backup", i), clock.size); err != nil {
			return err
		}
		if err := s.cutBack(Name("backup", i), clock); err != nil {
			return err
		}
	}
	return nil
}

func (s *scene) copyToMirrors() (err error) {
	for i := 0; i < Mirrors && err == nil; i++ {
		err = s.addCopy(s.dir.master(), Name("mirror", i), s.end.size)
	}
	return err
}

// alterEvidence changes, on every replica and backup, the documents of some
// honest transfers from before the intrusion.
func (s *scene) alterEvidence() error {
	var honest []uint64
	for _, st := range s.plot.steps {
		if len(st.documents) > 0 && st.at < s.plot.forgery.at {
			honest = append(honest, st.at.index())
		}
	}
	for range min(len(honest), 3) {
		s.expected.Altered = append(s.expected.Altered, takeAt(&honest, s.dice.below(len(honest))))
	}
	var altered []string
	for _, source := range s.expected.Sources {
		if !source.IsMirror() {
			altered = append(altered, archive.DocumentDir(s.dir.Copy(source.Name)))
		}
	}
	for _, index := range s.expected.Altered {
		if !s.holdsSegment(index) {
			continue
		}
		err := alterShared(altered, document.PackName(index/segment.Size), func(dir string) error { return alterDocument(dir, index) })
		if err != nil {
			return err
		}
	}
	return nil
}

// alterShared has alter replace a file in each of dirs that has it. Those that shared
// the file go on sharing it, which saves both time and disk.
func alterShared(dirs []string, name string, alter func(dir string) error) error {
	// All are looked at first, since a replaced file's identity can be given to another.
	was := make([]os.FileInfo, len(dirs))
	for i, dir := range dirs {
		was[i], _ = os.Stat(filepath.Join(dir, name))
	}
	for i, dir := range dirs {
		if was[i] == nil {
			continue
		}
		var err error
		if same := slices.IndexFunc(was[:i], func(f os.FileInfo) bool { return f != nil && os.SameFile(f, was[i]) }); same >= 0 {
			err = durable.Link(filepath.Join(dirs[same], name), filepath.Join(dir, name))
		} else {
			err = alter(dir)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// alterDocument changes a letter in the documents of one entry of one copy.
func alterDocument(dir string, index uint64) error {
	n := index / segment.Size
	var pack []document.Document
	err := document.NewDir(dir).Scan(n*segment.Size, (n+1)*segment.Size, func(k document.Key, data []byte) {
		data = slices.Clone(data)
		if k.Index == index {
			data[len(data)-1] ^= 1
		}
		pack = append(pack, document.Document{Key: k, Data: data})
	})
	if err != nil {
		return err
	}
	return document.WritePack(dir, n, pack)
}
