//go:build acceptance

package acceptance

import (
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/test/process"
)

func TestExamples(t *testing.T) {
	typescript := newRepositoryRunner(t, "examples/typescript")
	typescript.requireSuccess("npm", "ci")
	typescript.requireSuccess("npm", "run", "build")

	examples := []struct {
		name    string
		command []string
		// expectedSuffix follows the three lines that every example prints.
		expectedSuffix string
	}{
		{"go", []string{"go", "run", "./examples/go"}, `consumed offset=0 key="go-1" value="{\"amount\":1250}"
consumed offset=1 key="go-2" value="{\"amount\":1250}"
`},
		{"curl", []string{"examples/curl/payments.sh"}, `refused ERROR_CODE_CONDITION_FAILED nextOffset=2
read offset=0 key=curl-1 value={"amount":1250}
read offset=1 key=curl-2 value={"amount":1250}
found curl-2 offset=1
cursor audit offset=2 lag=0
`},
		{"python", []string{"examples/python/publish.py"}, ""},
		{"typescript", []string{"npm", "--silent", "--prefix=examples/typescript", "start"}, ""},
	}
	t.Run("python and typescript beside a frozen node", func(t *testing.T) {
		cluster, environment := startCluster(t, false)
		var urls []string
		for _, node := range cluster.Nodes {
			urls = append(urls, node.HTTPURL)
		}
		user := newRepositoryRunner(t, "examples/typescript", environment...)
		user.requireSuccess(process.BinaryPath, "log", "create", "payments", "refunds")
		var faults sync.WaitGroup
		defer faults.Wait()
		faults.Go(func() {
			for _, node := range cluster.Nodes {
				time.Sleep(2 * time.Second)
				assert.NoError(t, node.Signal(syscall.SIGSTOP))
				time.Sleep(3 * time.Second)
				assert.NoError(t, node.Signal(syscall.SIGCONT))
			}
		})
		faults.Go(func() {
			t.Run("python", func(t *testing.T) {
				newRepositoryRunner(t, ".", append(environment, "WEIR_URLS="+strings.Join(urls, ","))...).
					requireSuccess("examples/python/publish.py", "refunds", "1000")
			})
		})
		require.Equal(t, "published 1500 payments\n",
			user.requireSuccess("npm", "--silent", "start", "payments", "1500"))
		faults.Wait()
		require.Equal(t, 1000, strings.Count(user.requireSuccess(process.BinaryPath, "read", "refunds"), "\n"))
		require.Equal(t, 1500, strings.Count(user.requireSuccess(process.BinaryPath, "read", "payments"), "\n"))
	})
	for _, isSecure := range []bool{false, true} {
		t.Run(fmt.Sprintf("isSecure=%t", isSecure), func(t *testing.T) {
			_, environment := startCluster(t, isSecure)
			admin := newRepositoryRunner(t, ".", environment...)
			if isSecure {
				token := admin.requireSuccess(process.BinaryPath, "token", "create", "example",
					"--grant=append:payments.,read:payments.,cursor:payments.")
				environment = append(environment, "WEIR_TOKEN="+strings.TrimSpace(token))
			}
			for _, example := range examples {
				logName := "payments." + example.name
				admin.requireSuccess(process.BinaryPath, "log", "create", logName)
				user := newRepositoryRunner(t, ".", environment...)
				arguments := append(example.command[1:], logName)
				expectedPrefix := fmt.Sprintf("published %[1]s-1 offset=0 duplicate=false\npublished %[1]s-2 offset=1 duplicate=false\n"+
					"published %[1]s-1 offset=0 duplicate=true\n", example.name)
				require.Equal(t, expectedPrefix+example.expectedSuffix,
					user.requireSuccess(example.command[0], arguments...))

				require.NotContains(t, user.requireSuccess(example.command[0], arguments...), "duplicate=false",
					"second run")
				require.Equal(t, strings.Repeat("{\"amount\":1250}\n", 2), admin.requireSuccess(process.BinaryPath, "read",
					logName))
			}

			admin.requireSuccess(process.BinaryPath, "log", "create", "payments.ledger", "payments.transfers", "payments.alice", "payments.bob")
			user := newRepositoryRunner(t, ".", environment...)
			for range 2 {
				user.requireSuccess("go", "run", "./examples/relay", "payments.go", "payments.ledger")
				user.requireSuccess("go", "run", "./examples/transfer", "payments.transfers", "t1", "payments.alice", "payments.bob", "250")
			}
			require.Equal(t, strings.Repeat("{\"AMOUNT\":1250}\n", 2), admin.requireSuccess(process.BinaryPath, "read", "payments.ledger"))
			require.Equal(t, "-250\n", admin.requireSuccess(process.BinaryPath, "read", "payments.alice"))
			require.Equal(t, "250\n", admin.requireSuccess(process.BinaryPath, "read", "payments.bob"))
		})
	}
}
