package basekeep

import (
	"errors"
	"net/http"
	"slices"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/trust"
)

// uploadRoom is the memory for the bodies that are arriving.
const uploadRoom = 64 << 20

// Handler answers the calls under basestore.Path. It is a port of its own,
// so that no upload here takes the room or the turn of a leader's.
func (k *Keeper) Handler() http.Handler {
	s := &server{k, witness.NewTurns(1)}
	var t witness.Table
	t.Add("GET "+basestore.VouchesPath, witness.Slight, witness.Handler(s.vouches))
	t.Add("POST "+basestore.VouchesPath, witness.TakesTurns, s.loggingFaults(s.postVouches))
	t.Add("GET "+basestore.Path+"{hash}", witness.Computes, witness.Handler(s.description))
	t.Add("PUT "+basestore.Path+"{hash}", witness.TakesTurns, s.loggingFaults(s.putDescription))
	t.Add("GET "+basestore.LackingPath+"{hash}", witness.Computes, witness.Handler(s.lacking))
	t.Add("GET "+basestore.PiecesPath+"{hash}", witness.Slight, http.HandlerFunc(s.piece))
	t.Add("PUT "+basestore.PiecesPath+"{hash}", witness.TakesTurns, s.loggingFaults(s.putPiece))
	return witness.NewPort(uploadRoom, t)
}

type server struct {
	*Keeper
	// checking lets all senders together have one core.
	checking *witness.Turns
}

// hashIn gives zero, which names nothing, for what is not a hash.
func hashIn(r *http.Request) trust.Hash {
	hash, err := entry.ParseHash(r.PathValue("hash"))
	if err != nil {
		return trust.Hash{}
	}
	return hash
}

func (s *server) loggingFaults(serve func(http.ResponseWriter, *http.Request) error) witness.Handler {
	return func(w http.ResponseWriter, r *http.Request) ([]byte, error) {
		err := serve(w, r)
		if err != nil && gate.StatusOf(err) == 0 {
			s.warn(err)
		}
		return nil, err
	}
}

// take reads a body, and only then waits for a turn in which to use it.
func (s *server) take(w http.ResponseWriter, r *http.Request, limit int64, use func(body []byte) error) error {
	body, err := witness.ReadBody(w, r, limit)
	if err != nil {
		return err
	}
	done, err := s.checking.Take(r)
	if err != nil {
		return err
	}
	defer done()
	return use(body)
}

func (s *server) vouches(http.ResponseWriter, *http.Request) ([]byte, error) {
	return s.current().file, nil
}

func (s *server) postVouches(w http.ResponseWriter, r *http.Request) error {
	return s.take(w, r, basestore.MaxSentVouchBytes, func(body []byte) error {
		offered, err := trust.ParseVouches(body)
		if err != nil {
			return gate.Refuse(http.StatusBadRequest, "%v", err)
		}
		refused, err := s.addVouches(offered)
		if err == nil && refused > 0 {
			return gate.Refuse(http.StatusForbidden, "%d of the signatures are not those of this registry's trustees in epoch %d, which is the mirror's newest; it has taken any others", refused, s.current().chain.Current().Number)
		}
		return err
	})
}

// keptBase returns the base of a request, if its pieces are kept.
func (h *holding) keptBase(r *http.Request, otherwise int) (trust.BaseID, error) {
	digest := hashIn(r)
	if id, isKept := h.kept[digest]; isKept {
		return id, nil
	}
	if slices.ContainsFunc(h.vouched, func(id trust.BaseID) bool { return id.Digest == digest }) {
		return trust.BaseID{}, gate.Refuse(http.StatusGone, "that base is over 200 days old, and not among the few of those that mirrors keep")
	}
	return trust.BaseID{}, gate.Refuse(otherwise, "the mirror has no quorum's vouches for that base: send those first")
}

func (s *server) described(r *http.Request) (*bases.Base, error) {
	h := s.current()
	id, err := h.keptBase(r, http.StatusNotFound)
	if err == nil && h.described[id.Digest] == nil {
		err = gate.Refuse(http.StatusNotFound, "nobody has sent the description of that base")
	}
	return h.described[id.Digest], err
}

func (s *server) description(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
	b, err := s.described(r)
	if err != nil {
		return nil, err
	}
	return b.Text(), nil
}

func (s *server) putDescription(w http.ResponseWriter, r *http.Request) error {
	id, err := s.current().keptBase(r, http.StatusForbidden)
	if err != nil {
		return err
	}
	return s.take(w, r, bases.MaxTextBytes, func(text []byte) error {
		b, err := basestore.Describe(id, text)
		if err != nil {
			return gate.Refuse(http.StatusBadRequest, "%v", err)
		}
		return s.addBase(b)
	})
}

func (s *server) lacking(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
	b, err := s.described(r)
	if err != nil {
		return nil, err
	}
	marks := make([]byte, len(b.Pieces))
	for i, p := range b.Pieces {
		if marks[i] = basestore.Lacking; s.folder.Has(p) {
			marks[i] = basestore.Held
		}
	}
	return marks, nil
}

func (s *server) piece(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/zstd")
	http.ServeFile(w, r, s.folder.PiecePath(hashIn(r)))
}

func (s *server) putPiece(w http.ResponseWriter, r *http.Request) error {
	p, wanted := s.current().pieces[hashIn(r)]
	if !wanted {
		return gate.Refuse(http.StatusForbidden, "that is no piece of a base that the mirror keeps: send the vouches and the description first")
	}
	return s.take(w, r, basestore.MaxPacked, func(packed []byte) error {
		err := s.addPiece(p, packed)
		if errors.Is(err, basestore.ErrFalse) {
			return gate.Refuse(http.StatusBadRequest, "%v", err)
		}
		return err
	})
}
