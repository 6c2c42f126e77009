package densekeep

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/dense"
	"meridian.example/cadastre/internal/store/densewire"
)

const (
	// The coding takes one core in coreShare, since writes wait for a mirror.
	coreShare = 4
	// mostWorkers bounds its memory. Each holds one chunk or piece.
	mostWorkers = 8
)

var errNoRoom = errors.New("the disk has no room to spare")

// A build codes one group.
type build struct {
	*Keeper
	group *group
	// room is the bytes that it may write.
	room    uint64
	written atomic.Uint64
}

// run reads the group twice: for its prelude, and to code each item. The manifest is written last, so a crash leaves only files that nothing names.
func (b *build) run(ctx context.Context) ([]densewire.Form, error) {
	survey := new(dense.Survey)
	err := b.each(ctx, 1, func(_ int, p plain) error {
		p.showTo(survey)
		return nil
	})
	if err != nil {
		return nil, err
	}
	sent := survey.Prelude()
	prelude, err := dense.ReadPrelude(sent)
	if err != nil {
		return nil, err
	}
	preludeFile, err := b.put(sent)
	if err != nil {
		return nil, err
	}
	forms := make([]densewire.Form, len(b.group.items))
	err = b.each(ctx, min(max(1, runtime.GOMAXPROCS(0)/coreShare), mostWorkers), func(i int, p plain) error {
		coded, err := p.encode(prelude)
		if err != nil {
			return nil // It goes in the stored form.
		}
		forms[i] = densewire.Form{Plain: b.group.items[i].hash, Prelude: preludeFile}
		forms[i].Coded, err = b.put(coded)
		return err
	})
	if err != nil {
		return nil, err
	}
	forms = slices.DeleteFunc(forms, func(f densewire.Form) bool { return f == densewire.Form{} })
	return forms, b.dir.putManifest(b.group.name, forms)
}

// each reads the items, in order if there is one worker. It skips those that are too large for the coding.
func (b *build) each(ctx context.Context, workers int, do func(i int, p plain) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range workers {
		group.Go(func() error {
			buf := &segment.Buffer{Limit: dense.MaxPlain}
			for i := int(next.Add(1) - 1); i < len(b.group.items); i = int(next.Add(1) - 1) {
				if b.mirror.Free() < leaveFree {
					return errNoRoom
				}
				began := time.Now()
				p, err := b.group.items[i].read(buf)
				if err == nil {
					err = do(i, p)
				}
				if err != nil && !errors.Is(err, dense.ErrTooLarge) || !rest(ctx, time.Since(began)) {
					return cmp.Or(ctx.Err(), err)
				}
			}
			return nil
		})
	}
	return group.Wait()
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
	if b.written.Add(uint64(len(file))) > b.room {
		return densewire.File{}, errNoRoom
	}
	return b.dir.put(file)
}
