package mirror

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/store/archive"
)

// addVerdicts uploads the round's list, from wherever the mirror has got to.
func (p *Pusher) addVerdicts(ctx context.Context, r Round) error {
	f, err := archive.OpenQuarantine(r.Verdicts)
	if err != nil {
		return err
	}
	defer f.Close()
	start, badStart := f.Seek(0, io.SeekCurrent)
	end, badEnd := f.Seek(0, io.SeekEnd)
	if err := errors.Join(badStart, badEnd); err != nil {
		return err
	}
	for at, size := uint64(0), uint64(end-start); at < size; {
		part := make([]byte, min(size-at, maxBody))
		if _, err := f.ReadAt(part, start+int64(at)); err != nil {
			return err
		}
		reply, err := p.post(ctx, fmt.Sprintf("%s?at=%d&size=%d", addVerdictsPath, at, size), part)
		if err != nil {
			return err
		}
		held, err := checkpoint.ParseSize(strings.TrimSpace(string(reply)))
		if err != nil || held <= at {
			return errors.Join(fmt.Errorf("%s did not take the verdicts from byte %d on", p.remote.URL, at), err)
		}
		p.reached(&p.mostVerdicts, min(held, at+uint64(len(part))))
		at = held
	}
	return nil
}
