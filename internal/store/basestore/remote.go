package basestore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/trust"
)

// The paths of a mirror's calls.
const (
	Path        = "/bases/"
	VouchesPath = Path + "vouches"
	PiecesPath  = Path + "pieces/"
	// LackingPath is answered with one byte for each piece of a base, in the description's order.
	LackingPath = Path + "lacking/"
)

// The bytes of a reply to LackingPath.
const (
	Held    = '+'
	Lacking = '-'
)

// slack is how long a mirror may be silent, or behind a fair rate.
const slack = 15 * time.Second

var defaultClient = direct.New(direct.Options{Connect: direct.SlowestConnect, IdlePerHost: 4})

// A Remote is the bases at one mirror. A refusal is a *fetch.StatusError.
type Remote struct {
	URL    string
	Client *http.Client // may be nil
}

// readAtMost reads one byte too many of a longer input, which then fails its hash or its parser.
func readAtMost(r io.Reader, limit int) ([]byte, error) {
	return io.ReadAll(io.LimitReader(r, int64(limit)+1))
}

func (r Remote) url(path string) string { return strings.TrimSuffix(r.URL, "/") + path }

func (r Remote) get(ctx context.Context, path string, limit int) ([]byte, error) {
	ctx, arrived, cancel := fetch.AtFairRate(slack)(ctx)
	defer cancel()
	body, err := fetch.Open(ctx, cmp.Or(r.Client, defaultClient), r.url(path))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	reply, err := readAtMost(io.TeeReader(body, arrived), limit)
	if err == nil && len(reply) > limit {
		err = fmt.Errorf("the reply has over %d bytes", limit)
	}
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", r.url(path), err)
	}
	return reply, nil
}

func (r Remote) send(ctx context.Context, method, path string, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, slack+fetch.FairTime(int64(len(body))))
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, r.url(path), bytes.NewReader(body))
	if err != nil {
		return err
	}
	resp, err := cmp.Or(r.Client, defaultClient).Do(req)
	if err != nil {
		return err
	}
	resp.Request = req // not every transport sets it
	if err := fetch.Refusal(resp); err != nil {
		return err
	}
	return resp.Body.Close()
}

// Vouches returns the mirror's vouches, unverified. One of an earlier release has none.
func (r Remote) Vouches(ctx context.Context) ([]*trust.Vouch, error) {
	reply, err := r.get(ctx, VouchesPath, MaxVouchBytes)
	if fetch.IsAbsent(err) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return trust.ParseVouches(reply)
}

// AddVouches sends vouches. It succeeds if the mirror has stored the good ones, as far as each key's room allows.
func (r Remote) AddVouches(ctx context.Context, vouches ...*trust.Vouch) error {
	const vouchBytes = 512 // with one signature, at most
	for rest := Apart(vouches); ; {
		n := min(len(rest), MaxSentVouchBytes/vouchBytes)
		err := r.send(ctx, http.MethodPost, VouchesPath, trust.MarshalVouches(rest[:n]))
		if rest = rest[n:]; err != nil || len(rest) == 0 {
			return err
		}
	}
}

// Base returns a description.
func (r Remote) Base(ctx context.Context, id trust.BaseID) (*bases.Base, error) {
	text, err := r.get(ctx, Path+id.Digest.String(), bases.MaxTextBytes)
	if err != nil {
		return nil, err
	}
	return Describe(id, text)
}

// PutBase sends the description of a vouched base.
func (r Remote) PutBase(ctx context.Context, b *bases.Base) error {
	return r.send(ctx, http.MethodPut, Path+b.ID().Digest.String(), b.Text())
}

// PieceURL returns where a piece is, compressed, for a caller that paces its own downloads.
// A range of it may be asked for. [Unpack] checks the whole.
func (r Remote) PieceURL(p bases.Piece) string { return r.url(PiecesPath + p.Hash.String()) }

// Piece returns a piece's plain bytes.
func (r Remote) Piece(ctx context.Context, p bases.Piece) ([]byte, error) {
	packed, err := r.Packed(ctx, p)
	if err != nil {
		return nil, err
	}
	return Unpack(p, packed)
}

// Packed returns what the mirror sends for a piece, unchecked.
func (r Remote) Packed(ctx context.Context, p bases.Piece) ([]byte, error) {
	return r.get(ctx, PiecesPath+p.Hash.String(), MaxPacked)
}

// PutPacked sends a compressed piece of a base whose description the mirror has.
func (r Remote) PutPacked(ctx context.Context, p bases.Piece, packed []byte) error {
	return r.send(ctx, http.MethodPut, PiecesPath+p.Hash.String(), packed)
}

// Lacks returns the pieces of a base that the mirror says it lacks. The status is 404 if it lacks the
// description too, and 410 if the base is one of the old ones that mirrors no longer keep.
func (r Remote) Lacks(ctx context.Context, b *bases.Base) (lacking []bases.Piece, _ error) {
	marks, err := r.get(ctx, LackingPath+b.ID().Digest.String(), len(b.Pieces))
	if err != nil {
		return nil, err
	}
	for i, p := range b.Pieces {
		if i >= len(marks) || marks[i] != Held {
			lacking = append(lacking, p)
		}
	}
	return lacking, nil
}

// Holds reports whether the mirror says that it has every piece of a base. It fails as Lacks does.
func (r Remote) Holds(ctx context.Context, id trust.BaseID) (bool, error) {
	marks, err := r.get(ctx, LackingPath+id.Digest.String(), bases.MaxTextBytes)
	return len(marks) > 0 && !bytes.ContainsRune(marks, Lacking), err
}
