package keys

import (
	"testing"
	"time"

	"github.com/saltmarsh/weir/test/virtual"
)

func TestLoanKeepsRetentionAndKeysGoingWithoutTheCatalog(t *testing.T) {
	runWithLog(t, virtual.Options{}, 3, newTrimmedSettings(), func(t *testing.T, l *keyedLog) {
		l.storeTrimmedKeys()
		l.Nodes[2].Kill()
		l.AddNode().Start()
		time.Sleep(30 * time.Second)
		l.Nodes[1].Kill()
		time.Sleep(5 * time.Second)
		l.storeKeys()
		l.fillSegments()
		l.WaitUntil("the new keys' records are trimmed", l.isTrimmed)
		l.requireDuplicates()
	})
}
