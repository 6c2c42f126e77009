package logindex

import (
	"errors"
	"slices"
	"time"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

var errNoVerdicts = errors.New("the latest recovery's verdicts have not been fetched yet")

// searchSetAside fills a page with the changes that gave a handle and that a recovery set
// aside. No filter has handles, so it goes through the verdicts, a block of the log at a time.
func (x *Index) searchSetAside(chain *trust.Chain, page *history.Page, q Request, s *scratch) (_ *history.Page, read int, err error) {
	recovery := history.LatestRecovery(chain, page.Checkpoint.Epoch)
	if recovery == nil {
		page.Next = 0
		return page, 0, nil
	}
	quarantine := x.Verdicts(recovery)
	if quarantine == nil {
		return nil, 0, errNoVerdicts
	}
	began := time.Now()
	verdicts := quarantine.Finder()
	lowest := verdicts.Next(0)
	page.Next = min(page.Next, recovery.Head.Size)
	for page.Next > lowest {
		first := (page.Next - 1) / segment.BlockSize * segment.BlockSize
		var entries [][]byte
		candidates := x.mayGiveHandles(verdicts, first, page.Next)
		if len(candidates) > 0 {
			if entries, err = x.readBlock(s, first, page.Next); err != nil {
				return nil, read, err
			}
			read += len(entries)
		}
		page.Next = first
		for _, index := range slices.Backward(candidates) {
			if e := entries[index-first]; s.scanner.Concerns(e, q.Subject) {
				page.Entries = append(page.Entries, history.Logged{Index: index, Entry: slices.Clone(e)})
			}
			if len(page.Entries) == q.Limit {
				page.Next = index
				break
			}
		}
		// A page ends with the first block that gives anything, which bounds its size.
		if len(page.Entries) > 0 || read >= maxRead || time.Since(began) > maxPeriod {
			return page, read, nil
		}
	}
	page.Next = 0
	return page, read, nil
}

// mayGiveHandles returns the indexes, within one block, of the verdicts that may be on a
// change other than to a record. Most verdicts are on those, and their entries are not read.
func (x *Index) mayGiveHandles(verdicts verdict.Finder, first, end uint64) (indexes []uint64) {
	for index := verdicts.Next(first); index < end; index = verdicts.Next(index + 1) {
		if x.MayHold(index/segment.ChunkSize, verdicts.Find(index).ID) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// isKept reports whether the entry is known not to have been set aside by recovery, which may be nil.
func (x *Index) isKept(recovery *trust.Record, index uint64) bool {
	if recovery == nil {
		return true
	}
	quarantine := x.Verdicts(recovery)
	return quarantine != nil && quarantine.Finder().Next(index) != index
}
