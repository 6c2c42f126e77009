package rehearsal

import "context"

const daysBetweenSittings = 90

func (b *board) holdSittings(context.Context) error { return nil }
