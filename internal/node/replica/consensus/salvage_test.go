package consensus

import (
	"bytes"
	"os"
	"slices"
	"sync/atomic"
	"testing"
)

// A respeller's stand-ins mean the same to a list.
type respeller struct{}

func (respeller) Snapshot([]byte) []byte { return nil }

func (respeller) Command(command []byte) []byte {
	if !bytes.Contains(command, []byte(`"Text"`)) {
		return nil
	}
	return bytes.Replace(command, []byte(`"Text"`), []byte(`"TEXT"`), 1)
}

func TestMachineSeesCommandsBeforeAndAfterTheyLeaveTheLog(t *testing.T) {
	for name, meanwhile := range map[string]func(*testGroup){
		"for a snapshot": func(g *testGroup) { g.save(70) },
		"for stand-ins":  func(g *testGroup) { g.blanker = respeller{} },
	} {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup(t, 3)
			follower := (g.save(1) + 1) % 3
			g.agree()
			g.stop(follower)
			hasCommand := func(b []byte) bool { return bytes.Contains(b, []byte(`"Text":"`+g.saved[0])) }
			meanwhile(g)
			var before, after atomic.Bool
			g.salvage = func(_ []byte, commands [][]byte) {
				if !slices.ContainsFunc(commands, hasCommand) {
					return
				}
				if file, _ := os.ReadFile(g.wal(follower)); hasCommand(file) {
					before.Store(true)
				} else {
					after.Store(true)
				}
			}
			g.start(follower)
			g.eventually("the machine has seen the command twice", func() bool { return before.Load() && after.Load() })
			g.agree()
		})
	}
}
