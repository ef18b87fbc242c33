package backup

import (
	"os"
	"testing"

	"github.com/saltmarsh/weir/test/machine"
)

func TestMain(m *testing.M) { os.Exit(machine.RunShared(m.Run)) }
