package densekeep

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/dense"
	"meridian.example/cadastre/internal/store/densewire"
)

const (
	// The coding takes one core in coreShare, since writes wait for a mirror.
	coreShare = 4
	// mostWorkers bounds its memory. Each codes one group, in about 250 MB.
	mostWorkers = 4
)

func workers() int { return min(max(1, runtime.GOMAXPROCS(0)/coreShare), mostWorkers) }

var errNoRoom = errors.New("the disk has no room to spare")

// A build codes one group.
type build struct {
	*Keeper
	group *group
	// room is the bytes that it and those beside it may still write, and written is its own part.
	room    *atomic.Int64
	written uint64

	forms []densewire.Form
	err   error
}

// run reads the group twice: for its prelude, and to code each item. The manifest is written last, so a crash leaves only files that nothing names.
func (b *build) run(ctx context.Context) error {
	survey := new(dense.Survey)
	err := b.each(ctx, func(_ item, p plain) error {
		p.showTo(survey)
		return nil
	})
	if err != nil {
		return err
	}
	sent := survey.Prelude()
	prelude, err := dense.ReadPrelude(sent)
	if err != nil {
		return err
	}
	preludeFile, err := b.put(sent)
	if err != nil {
		return err
	}
	// Imports and junk gain nothing. Those go in the stored form, as does all of a group that saves less than its prelude takes.
	saved := 0
	err = b.each(ctx, func(it item, p plain) error {
		coded, err := p.encode(prelude)
		gain := min(it.stored(), dense.MaxPlain) - len(coded)
		if err != nil || gain <= 0 {
			return nil
		}
		file, err := b.put(coded)
		b.forms, saved = append(b.forms, densewire.Form{Plain: it.hash, Prelude: preludeFile, Coded: file}), saved+gain
		return err
	})
	if err != nil {
		return err
	}
	if saved <= len(sent) {
		b.forms = nil
	}
	return b.dir.putManifest(b.group.name, b.forms)
}

// each reads the items in order. It skips those that are too large for the coding.
func (b *build) each(ctx context.Context, do func(item, plain) error) error {
	buf := &segment.Buffer{Limit: dense.MaxPlain}
	for _, it := range b.group.items {
		if b.mirror.Free() < leaveFree {
			return errNoRoom
		}
		began := time.Now()
		p, err := it.read(buf)
		if err == nil {
			err = do(it, p)
		}
		if err != nil && !errors.Is(err, dense.ErrTooLarge) || !rest(ctx, time.Since(began)) {
			return cmp.Or(ctx.Err(), err)
		}
	}
	return nil
}

// rest keeps to the coding's share on a machine with few cores. It reports false if ctx has ended.
func rest(ctx context.Context, worked time.Duration) bool {
	cores := runtime.GOMAXPROCS(0)
	if cores < coreShare {
		sleep.For(ctx, worked*time.Duration(coreShare-cores)/time.Duration(cores))
	}
	return ctx.Err() == nil
}

func (b *build) put(file []byte) (densewire.File, error) {
	if b.written += uint64(len(file)); b.room.Add(-int64(len(file))) < 0 {
		return densewire.File{}, errNoRoom
	}
	return b.dir.put(file)
}
