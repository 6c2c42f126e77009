package mirror

import (
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// pack returns one add-entries body, where its entries end, and the documents
// that they name.
func (p *Pusher) pack(log logstore.Source, u upload) (body []byte, end uint64, keys []document.Key, err error) {
	return p.packUntil(log, u, u.end)
}

// packUntil is pack, but starts no package at or after until.
func (p *Pusher) packUntil(log logstore.Source, u upload, until uint64) (body []byte, end uint64, keys []document.Key, err error) {
	body, holes := u.append(nil), log.Holes()
	var ahead [][]byte // the entries from at on
	for count, at := 0, u.start; ; count++ {
		if at >= until || count >= maxPackages || len(body) > maxBody {
			return body, at, keys, nil
		}
		next := u.next(at, holes)
		at = next.end
		if next.lost {
			ahead = nil
			continue
		}
		if len(ahead) == 0 {
			// A segment decodes whole blocks, so take all of one if the entries are small.
			stop := next.end
			if count > 0 && len(body)/count < maxBody/maxPackages {
				stop = min(u.end, next.start-next.start%segment.BlockSize+segment.BlockSize)
			}
			if ahead, err = log.Read(next.start, int(stop-next.start), &p.buf); err != nil {
				return nil, 0, nil, err
			}
		}
		next.entries = ahead[:next.end-next.start]
		ahead = ahead[next.end-next.start:]
		if next.proof, err = merkle.ProveSubtree(log, next.tileStart(), next.end, u.end); err != nil {
			return nil, 0, nil, err
		}
		body = next.append(body, holes)
		for i, e := range next.entries {
			keys = document.Needed(keys, next.start+uint64(i), e)
		}
	}
}
