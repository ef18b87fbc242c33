package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync/atomic"
)

// nodeRoleVariable is the environment variable that makes this executable run as a peer's node.
const nodeRoleVariable = "PEERS_NODE_ROLE"

// runNodeIfRequested does not return in a process that nodeProcesses.startNode started.
func runNodeIfRequested() {
	runNode := map[string]func(configuration string) error{
		"nats": runNATSNode, "dragonboat": runDragonboatNode,
	}[os.Getenv(nodeRoleVariable)]
	if runNode == nil {
		return
	}
	go func() {
		// The parent holds the other end of stdin, so a node never outlives it.
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	fmt.Fprintln(os.Stderr, "node stopped:", runNode(os.Args[1]))
	os.Exit(1)
}

// nodeProcesses are the nodes of one peer cluster.
type nodeProcesses struct {
	commands []*exec.Cmd
	// avoidedNode is the index plus one of the node that the client must not use, or 0.
	avoidedNode atomic.Int32
}

func (p *nodeProcesses) avoidNode(nodeIndex int) { p.avoidedNode.Store(int32(nodeIndex + 1)) }

// selectNode returns leaderIndex, or another node if that one is avoided. Both peers forward to the leader.
func (p *nodeProcesses) selectNode(leaderIndex, logIndex int) int {
	if leaderIndex+1 == int(p.avoidedNode.Load()) {
		return (leaderIndex + 1 + logIndex%(nodeCount-1)) % nodeCount
	}
	return leaderIndex
}

func (p *nodeProcesses) startNode(system *system, directory, role, configuration string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.Command(executable, configuration)
	// The memory limit keeps three nodes within the machine's memory.
	command.Env = append(os.Environ(), nodeRoleVariable+"="+role, fmt.Sprintf("GOGC=%d", system.gcPercent),
		"GOMEMLIMIT=16GiB")
	if system.threadCount > 0 {
		command.Env = append(command.Env, fmt.Sprintf("GOMAXPROCS=%d", min(system.threadCount, runtime.GOMAXPROCS(0))))
	}
	return p.startCommand(command, directory)
}

func (p *nodeProcesses) startCommand(command *exec.Cmd, directory string) error {
	logFile, err := os.Create(filepath.Join(directory, fmt.Sprintf("n%d.log", len(p.commands)+1)))
	if err != nil {
		return err
	}
	defer logFile.Close()
	command.Dir = directory
	command.Stdout = logFile
	command.Stderr = logFile
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	p.commands = append(p.commands, command)
	return nil
}

func (p *nodeProcesses) listProcessIDs() (processIDs []int) {
	for _, command := range p.commands {
		processIDs = append(processIDs, command.Process.Pid)
	}
	return processIDs
}

func (p *nodeProcesses) killNodes() {
	for _, command := range p.commands {
		_ = command.Process.Kill() // It fails only if the process has exited.
	}
	for _, command := range p.commands {
		_ = command.Wait()
	}
}

// findFreeAddresses returns two distinct loopback addresses for each node.
func findFreeAddresses() (clientAddresses, peerAddresses []string, err error) {
	addresses, err := listFreeAddresses(2 * nodeCount)
	if err != nil {
		return nil, nil, err
	}
	return addresses[:nodeCount], addresses[nodeCount:], nil
}

// listFreeAddresses returns count distinct loopback addresses. The ports lie below the kernel's ephemeral range, so
// that no outgoing connection takes one before its node listens.
func listFreeAddresses(count int) (addresses []string, err error) {
	const lowestPort, portLimit, attemptCount = 10000, 16384, 100
	for range attemptCount {
		var listener net.Listener
		listener, err = net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", lowestPort+rand.IntN(portLimit-lowestPort)))
		if err != nil {
			continue
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
		if len(addresses) == count {
			return addresses, nil
		}
	}
	return nil, fmt.Errorf("no free port in %d attempts: %w", attemptCount, err)
}
