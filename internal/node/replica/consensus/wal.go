package consensus

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// The write-ahead log is a run of checksummed blocks. The first holds the
// format's name and the cluster. Each other is a raftpb.Message that carries a
// term, entries, and in the first record only, a snapshot. No vote is stored,
// since a restarted node never votes in a term that it may have seen.
//
// Reading stops at the first bad block. What precedes it is the log as it was
// at some earlier time, and every start allows for that.
const walFormat = "cadastre raft log v1\n"

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendBlock(out, body []byte) []byte {
	start := len(out)
	out = binary.BigEndian.AppendUint32(out, uint32(len(body)))
	out = append(out, body...)
	return binary.BigEndian.AppendUint32(out, crc32.Checksum(out[start:], castagnoli))
}

func cutBlock(data []byte) (body, rest []byte, ok bool) {
	if len(data) < 8 {
		return nil, data, false
	}
	end := 4 + int(binary.BigEndian.Uint32(data))
	if end > len(data)-4 || crc32.Checksum(data[:end], castagnoli) != binary.BigEndian.Uint32(data[end:]) {
		return nil, data, false
	}
	return data[4:end], data[end+4:], true
}

func walHeader(cluster [32]byte) []byte {
	return appendBlock(nil, append([]byte(walFormat), cluster[:]...))
}

func appendRecord(out []byte, m *pb.Message) []byte {
	body, _ := proto.Marshal(m) // fails only on required fields and bad strings; it has neither
	return appendBlock(out, body)
}

// decodeWAL returns the sound records at the start of data, and how many bytes follow them.
func decodeWAL(data []byte, cluster [32]byte) (records []*pb.Message, ignored int, err error) {
	header, rest, ok := cutBlock(data)
	owner, known := bytes.CutPrefix(header, []byte(walFormat))
	if ok && !known {
		return nil, 0, fmt.Errorf("unknown format %.24q: run the release that wrote it", header)
	}
	if !bytes.Equal(owner, cluster[:]) {
		return nil, len(data), nil
	}
	var base, last uint64
	for {
		m := &pb.Message{}
		body, after, ok := cutBlock(rest)
		if !ok || proto.Unmarshal(body, m) != nil || raft.IsEmptySnap(m.GetSnapshot()) == (len(records) == 0) {
			return records, len(rest), nil
		}
		if len(records) == 0 {
			base = m.GetSnapshot().GetMetadata().GetIndex()
			last = base
		}
		for i, e := range m.GetEntries() {
			if index := e.GetIndex(); index <= base || index > last+1 || i > 0 && index != last+1 {
				return records, len(rest), nil
			}
			last = e.GetIndex()
		}
		records, rest = append(records, m), after
	}
}
