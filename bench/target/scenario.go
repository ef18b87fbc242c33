//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/saltmarsh/weir/internal/app/config"
)

const (
	loopbackHost = "127.0.0.1"
	zoneCount    = 3
	// The three faults hit different zones. The lost node is the cluster's founder.
	lostNodeIndex = 0
	slowNodeIndex = 1
	lostZoneIndex = 2
)

// scenario holds the flags.
type scenario struct {
	binary, host                                     string
	dataDirectory, secretsDirectory, outputDirectory string
	objectStore, objectStoreEndpoint                 string
	nodeHosts, generatorHosts                        wordList
	nodeCores, generatorCores                        wordList
	nodeFlags, generatorFlags                        wordList
	basePort                                         int
	rate, publisherCount                             int
	logCount, activeLogCount, tailReaderCount        int
	startTime                                        time.Time
	preparation, phaseDuration, repairDuration       time.Duration
	restartInterval, verification, restoreTimeout    time.Duration
}

// wordList is a flag's value whose elements are separated by spaces.
type wordList []string

func (w *wordList) String() string { return strings.Join(*w, " ") }

func (w *wordList) Set(value string) error {
	*w = strings.Fields(value)
	return nil
}

func (s *scenario) defineFlags() *flag.FlagSet {
	s.nodeHosts = slices.Repeat([]string{loopbackHost}, 12)
	s.generatorHosts = slices.Repeat([]string{loopbackHost}, 2)
	f := flag.NewFlagSet("target", flag.ContinueOnError)
	f.StringVar(&s.binary, "binary", "weir", "the weir `program`")
	f.StringVar(&s.host, "host", loopbackHost, "this machine's `name` in -node-hosts and -generator-hosts")
	f.StringVar(&s.dataDirectory, "data-dir", os.TempDir(), "existing `directory` on the disk to use")
	f.StringVar(&s.secretsDirectory, "secrets-dir", "target-secrets", "`directory` of the certificates and the backup's key")
	f.StringVar(&s.outputDirectory, "output-dir", "target-output", "`directory` of the results and diagnostic logs")
	f.StringVar(&s.objectStore, "object-store", "", "`URL` of the backup")
	f.StringVar(&s.objectStoreEndpoint, "object-store-endpoint", "", "`URL` of its S3 server")
	f.Var(&s.nodeHosts, "node-hosts", "the `host` of each node, separated by spaces; zones alternate")
	f.Var(&s.generatorHosts, "generator-hosts", "the `host` of each generator")
	f.Var(&s.nodeCores, "node-cores", "one CPU `list` of taskset per node; the default is all cores")
	f.Var(&s.generatorCores, "generator-cores", "one CPU `list` per generator")
	f.Var(&s.nodeFlags, "node-flags", "more `flags` of weir serve")
	f.Var(&s.generatorFlags, "generator-flags", "more `flags` of weir bench")
	f.IntVar(&s.basePort, "base-port", 7400, "first port; each node takes three")
	f.IntVar(&s.rate, "rate", 20_000, "appends per second")
	f.IntVar(&s.publisherCount, "publishers", 3000, "number of Go clients")
	f.IntVar(&s.logCount, "logs", 20_000, "number of logs")
	f.IntVar(&s.activeLogCount, "active-logs", 2000, "number of logs that get appends")
	f.IntVar(&s.tailReaderCount, "tail-readers", 200, "number of logs, from the busiest, that have a tailing reader")
	f.TextVar(&s.startTime, "start-at", time.Time{}, "RFC 3339 `time` at which the nodes start; the default is now")
	f.DurationVar(&s.preparation, "preparation", 45*time.Second, "time to found the cluster and create the logs")
	f.DurationVar(&s.phaseDuration, "phase", 40*time.Second, "duration of the steady load, the two faults and the loss of the zone")
	f.DurationVar(&s.repairDuration, "repair", 5*time.Minute, "time between the two faults and the loss of the zone")
	f.DurationVar(&s.restartInterval, "restart-interval", 4*time.Second, "time between two nodes' restarts")
	f.DurationVar(&s.verification, "verification", 2*time.Minute, "time to read every record back")
	f.DurationVar(&s.restoreTimeout, "restore-timeout", 8*time.Minute, "time from the cluster's destruction to the end")
	return f
}

func (s *scenario) checkFlags() error {
	if len(s.nodeHosts) < 2*zoneCount || len(s.generatorHosts) == 0 {
		return fmt.Errorf("%d -node-hosts and one -generator-hosts are required", 2*zoneCount)
	}
	if (len(s.nodeCores) > 0 && len(s.nodeCores) != len(s.nodeHosts)) ||
		(len(s.generatorCores) > 0 && len(s.generatorCores) != len(s.generatorHosts)) {
		return errors.New("-node-cores and -generator-cores need one CPU list for each host in their list")
	}
	if s.activeLogCount < 1 || s.activeLogCount > s.logCount {
		return fmt.Errorf("-active-logs=%d is outside 1 to -logs=%d", s.activeLogCount, s.logCount)
	}
	return nil
}

func (s *scenario) isLocal() bool {
	return !slices.ContainsFunc(slices.Concat(s.nodeHosts, s.generatorHosts), func(host string) bool { return host != s.host })
}

func formatNodeName(index int) string { return fmt.Sprint("n", index+1) }

// getPort returns a node's gRPC port. Its peer and HTTP ports follow.
func (s *scenario) getPort(nodeIndex int) int { return s.basePort + nodeIndex*config.PortsPerNode }

func (s *scenario) listAddresses() (addresses []string) {
	for index, host := range s.nodeHosts {
		addresses = append(addresses, net.JoinHostPort(host, strconv.Itoa(s.getPort(index))))
	}
	return addresses
}

func (s *scenario) getSecretPath(name string) string { return filepath.Join(s.secretsDirectory, name) }

func (s *scenario) writeSecrets(ctx context.Context) error {
	arguments := []string{"certs", "create", "--output-dir=" + s.secretsDirectory}
	for index, host := range s.nodeHosts {
		arguments = append(arguments, formatNodeName(index)+"="+host)
	}
	if _, err := runProgram(exec.CommandContext(ctx, s.binary, arguments...)); err != nil {
		return err
	}
	key := make([]byte, 32)
	_, _ = rand.Read(key) // It never fails.
	return os.WriteFile(s.getSecretPath("backup.key"), []byte(hex.EncodeToString(key)+"\n"), 0o600)
}

// runAdminCommand runs a weir command with a node's rights.
func (s *scenario) runAdminCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, s.binary, append(arguments, "--certs-dir="+s.getSecretPath(formatNodeName(0)))...)
	command.Env = append(os.Environ(), "WEIR_SERVERS="+strings.Join(s.listAddresses(), ","))
	return runProgram(command)
}

// runProgram returns stdout, and stderr within any error.
func runProgram(command *exec.Cmd) ([]byte, error) {
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%.200s: %w: %.2000s", command, err, diagnostics.Bytes())
	}
	return output, err
}

// restrictCores prefixes command with taskset, if cores is not empty.
func restrictCores(cores wordList, index int, command ...string) []string {
	if len(cores) == 0 {
		return command
	}
	return append([]string{"taskset", "--cpu-list", cores[index]}, command...)
}

func (s *scenario) writeResult(name string, result any) error {
	content, err := json.Marshal(result)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(s.outputDirectory, name+".json"), content, 0o644)
}

func (s *scenario) readResult(name string, result any) error {
	content, err := os.ReadFile(filepath.Join(s.outputDirectory, name+".json"))
	if err != nil {
		return err
	}
	return json.Unmarshal(content, result)
}
