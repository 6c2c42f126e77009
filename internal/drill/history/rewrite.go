package history

import (
	"context"
	"errors"
	"slices"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/backup"
	"meridian.example/cadastre/internal/store/statefile"
)

// rewriteBackup makes the later backup show the forged contact as an old one.
func rewriteBackup(ctx context.Context, s *scene) error {
	start := s.plot.forgery.at.index()
	back := s.dice.between(1, int(min(start/10, segment.Size/4)))
	return s.rewrite(ctx, Name("backup", Backups-1), start-uint64(back), false)
}

// rewriteAll rewrites every replica and backup from a point of its own, one to
// five months before the intrusion. Some slip the forgery in, which moves every
// later entry, and some put it in another entry's place.
func rewriteAll(ctx context.Context, s *scene) error {
	start := s.plot.forgery.at.index()
	for _, source := range s.expected.Sources[:Replicas+Backups] {
		from := min(start-uint64(s.dice.between(int(start/72), int(start*5/72))), source.Agreed-1)
		if err := s.rewrite(ctx, source.Name, from, s.dice.oneIn(2)); err != nil {
			return err
		}
	}
	// The replicas' tails went with the rest.
	s.expected.Unwitnessed = s.expected.Unwitnessed[len(s.plot.tail):]
	var replicas []string
	for i := range Replicas {
		replicas = append(replicas, s.dir.Copy(Name("replica", i)))
	}
	return alterShared(replicas, archive.StatePath(""), falsifyState)
}

// falsifyState leaves a copy with a sound state file that has lost all its records.
func falsifyState(dir string) error {
	_, s, err := statefile.Open(archive.StatePath(dir))
	if err == nil {
		s, err = s.WithoutRecords()
	}
	if err != nil {
		return err
	}
	return statefile.New(archive.StatePath(dir)).Save(s)
}

// rewrite backdates a forged contact to index from in one copy, gives every later
// seal another root, and signs the result with the stolen keys.
func (s *scene) rewrite(ctx context.Context, name string, from uint64, insert bool) error {
	source := s.source(name)
	forgery := entry.Change{Context: s.context, Stamp: entry.Stamp{Seen: from, Seq: 1}, Op: s.plot.forgery.act.Op}
	forgery.Sign(s.Key(Name("registrar", 1)))
	if !slices.Contains(s.expected.Unwitnessed, forgery.ID()) {
		s.expected.Unwitnessed = append(s.expected.Unwitnessed, forgery.ID())
	}
	next, end := from+1, source.Agreed
	source.Agreed = from
	if insert {
		next = from
	}
	err := s.change(name, func(a *archive.Archive) error {
		if err := errors.Join(a.Log.Truncate(from), a.Log.Append([][]byte{forgery.Bytes()})); err != nil {
			return err
		}
		var buf segment.Buffer
		for ; next < end; next += segment.ChunkSize {
			entries, err := s.master.Log.Read(next, int(min(end-next, segment.ChunkSize)), &buf)
			if err != nil {
				return err
			}
			for i, e := range entries {
				if _, ok := entry.ParseSeal(e); ok {
					entries[i] = entry.Seal(entry.Sum(name, e))
				}
			}
			if err := a.Log.Append(entries); err != nil {
				return err
			}
		}
		return s.resign(a)
	})
	if err == nil && strings.HasPrefix(name, "backup") {
		_, err = backup.Sign(ctx, s.dir.Copy(name), s.Key(Name("registrar", 1)))
	}
	return err
}

// resign stores a checkpoint of whatever the copy now holds, signed by the log key alone.
func (s *scene) resign(a *archive.Archive) error {
	root, err := a.Log.Root(a.Log.Size())
	if err != nil {
		return err
	}
	return a.PutCheckpoint(s.logSigner().Sign(checkpoint.Tree{Size: a.Log.Size(), Root: root}).Bytes())
}
