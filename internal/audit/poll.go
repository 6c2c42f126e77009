package audit

import (
	"context"

	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/trust"
)

// Grace is cosigners.Grace.
const Grace = cosigners.Grace

// Poll is cosigners.Poll.
type Poll[T any] = cosigners.Poll[T]

// Ask is cosigners.Ask.
func Ask[T any](ctx context.Context, whom []trust.Cosigner, ask func(context.Context, trust.Cosigner) (T, error)) *Poll[T] {
	return cosigners.Ask(ctx, whom, ask)
}

// Quorum is cosigners.Quorum.
func Quorum[T any](e *trust.Epoch, byName ...map[string]T) bool {
	return cosigners.Quorum(e, byName...)
}
