package delivery

import (
	"errors"
	"io"
	"sync"

	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/store/statefile"
	"meridian.example/cadastre/state"
)

// piecesAhead is how many may wait for the disk or the load before the sender is held up.
const piecesAhead = 128

// An arrival stores and loads one state, whose pieces come in any order and maybe twice.
type arrival struct {
	snapshot string
	file     *statefile.File

	mu      sync.Mutex
	changed *sync.Cond
	// waiting has the pieces from next on that have come. ended says that the empty one was read.
	waiting map[int]*buffer
	next    int
	ended   bool
	// state or err is set once it is over.
	state *state.State
	err   error
}

func newArrival(snapshot string) *arrival {
	a := &arrival{snapshot: snapshot, waiting: map[int]*buffer{}}
	a.changed = sync.NewCond(&a.mu)
	return a
}

// put takes over a plain piece.
func (a *arrival) put(number int, plain *buffer) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	// While the next piece is missing nothing may wait, since it could be queued behind this one.
	for a.err == nil && !a.ended && len(a.waiting) >= piecesAhead && a.waiting[a.next] != nil {
		a.changed.Wait()
	}
	if a.err != nil || a.ended || number < a.next || a.waiting[number] != nil {
		plain.free()
		return a.err
	}
	a.waiting[number] = plain
	a.changed.Broadcast()
	return nil
}

// take waits for the next piece.
func (a *arrival) take() (*buffer, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for a.err == nil && !a.ended && a.waiting[a.next] == nil {
		a.changed.Wait()
	}
	if a.err != nil {
		return nil, a.err
	}
	if a.ended {
		return nil, io.EOF
	}
	plain := a.waiting[a.next]
	delete(a.waiting, a.next)
	a.next, a.ended = a.next+1, len(plain.data) == 0
	a.changed.Broadcast()
	return plain, nil
}

// receive writes the pieces to a file, and loads them meanwhile.
func (a *arrival) receive(path string) (*state.State, error) {
	a.file = statefile.New(path)
	a.file.Uncached = true
	loader := state.Loader{Rootless: true}
	if isHint(a.snapshot) {
		loader.MaxWeight = int64(memory.Allowed() / 2)
	}
	pieces := &pieceReader{from: a, held: newBuffer()}
	loaded, err := a.file.Receive(pieces, loader)
	if err != nil {
		return nil, err
	}
	if _, err = pieces.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		return nil, errors.Join(errors.New("the pieces do not end with the state"), err)
	}
	return loaded, nil
}

// whole reports whether all of the state has come, though it may not be loaded yet.
func (a *arrival) whole() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	next := a.next
	for a.waiting[next] != nil && len(a.waiting[next].data) > 0 {
		next++
	}
	return a.err == nil && (a.ended || a.waiting[next] != nil)
}

// end gives the arrival its outcome, unless it has failed already.
func (a *arrival) end(loaded *state.State, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.err == nil {
		a.state, a.err = loaded, err
	}
	clear(a.waiting)
	a.changed.Broadcast()
}

// settle waits for as long as there are pieces to work on. It returns the state, or a
// failure, or else the number of the piece that it lacks.
func (a *arrival) settle() (_ *state.State, missing int, _ error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for a.err == nil && a.state == nil && (a.ended || a.waiting[a.next] != nil) {
		a.changed.Wait()
	}
	if a.err != nil {
		return nil, 0, a.err
	}
	return a.state, a.next, nil
}

// A pieceReader reads an arrival's pieces in order.
type pieceReader struct {
	from   *arrival
	held   *buffer
	unread []byte
}

func (r *pieceReader) Read(p []byte) (int, error) {
	for len(r.unread) == 0 {
		next, err := r.from.take()
		if err != nil {
			return 0, err
		}
		r.held.free()
		r.held, r.unread = next, next.data
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
