//go:build linux

// Command scale measures a cluster of many machines: the latency floor that its network and disks set, and
// the resources that its nodes use. See docs/cluster-tests.md.
package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/signal"
	"time"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "scale", SilenceUsage: true}
	root.AddCommand(newFloorServerCommand(), newFloorCommand(), newUsageCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newFloorServerCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "floor-server", Short: "Answer 'scale floor'; it has no authentication", Args: cobra.NoArgs,
	}
	address := command.Flags().String("address", "127.0.0.1:7403", "listen address")
	directory := command.Flags().String("data-dir", ".", "existing directory on the disk that a node would use")
	duration := command.Flags().Duration("duration", 5*time.Minute, "time after which the server exits")
	command.RunE = func(command *cobra.Command, _ []string) error {
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *duration)
		defer cancel()
		return serveFloor(ctx, listener, *directory)
	}
	return command
}

func newFloorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "floor ADDRESS ADDRESS ADDRESS...",
		Short: "Time two round trips and one fsync; each floor-server leads once, with the next two as followers",
		Args:  cobra.MinimumNArgs(floorFollowerCount + 1),
	}
	duration := command.Flags().Duration("duration", 10*time.Second, "duration of the measurement")
	interval := command.Flags().Duration("interval", time.Millisecond, "pause between two requests")
	samplesPath := command.Flags().String("samples", "",
		"`file` that receives every latency, in milliseconds and one per line")
	command.RunE = func(command *cobra.Command, addresses []string) error {
		latencies, err := measureFloor(addresses, *duration, *interval)
		if err == nil && *samplesPath != "" {
			var lines []byte
			for _, latency := range latencies {
				lines = fmt.Appendf(lines, "%.3f\n", latency.Seconds()*1e3)
			}
			err = os.WriteFile(*samplesPath, lines, 0o600)
		}
		if err == nil {
			getMilliseconds := func(percent int) float64 { return getPercentile(latencies, percent).Seconds() * 1e3 }
			_, err = fmt.Fprintf(command.OutOrStdout(), "floor of %d requests: p50 %.3f ms, p99 %.3f ms, max %.3f ms\n",
				len(latencies), getMilliseconds(50), getMilliseconds(99), getMilliseconds(100))
		}
		return err
	}
	return command
}

func newUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "usage HTTP_ADDRESS...",
		Short: "Summarize the nodes' metrics over a period, with the controller's node apart",
		Args:  cobra.MinimumNArgs(1),
	}
	duration := command.Flags().Duration("duration", 10*time.Second, "time between the two scrapes")
	authorityPath := command.Flags().String("ca-cert", os.Getenv("WEIR_CA_CERT"),
		"PEM `file` of the cluster's CA; enables TLS")
	tokenPath := command.Flags().String("token-file", os.Getenv("WEIR_TOKEN_FILE"),
		"`file` that holds a token with the monitor right")
	command.RunE = func(command *cobra.Command, addresses []string) error {
		source, err := newScraper(*authorityPath, *tokenPath)
		if err != nil {
			return err
		}
		return printUsage(command.Context(), command.OutOrStdout(), source, addresses, *duration)
	}
	return command
}

// getPercentile returns an element of sorted, which must not be empty.
func getPercentile[T any](sorted []T, percent int) T { return sorted[(len(sorted)-1)*percent/100] }
