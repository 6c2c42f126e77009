package bases

import (
	"context"
	"errors"
	"io"

	"meridian.example/cadastre/state"
)

// WriteState gives b its state root, and that stream's pieces. It comes first.
func (b *Base) WriteState(ctx context.Context, s *state.State, keep Keep) error {
	b.StateRoot = s.Root()
	return b.write(ctx, State, keep, s.WritePairs)
}

// ReadState returns the base's, and checks it against its state root.
func (b *Base) ReadState(ctx context.Context, fetch Fetch) (s *state.State, err error) {
	err = b.join(ctx, State, fetch, func(r io.Reader) error {
		if s, err = state.ReadPairs(r); err == nil && s.Root() != b.StateRoot {
			return errors.New("it does not have the state root of the description")
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return s, nil
}
