package virtual

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
)

func TestFiveReplicasWaitForTheOnlyIntactHolder(t *testing.T) {
	Run(t, Options{NodeCount: 5}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(5, testLog)
		appendAtOffset(t, c, "first", 0)
		c.VerifyReplicas()
		nodes := c.FindReplicas(testLog)
		nodes[3].Kill()
		nodes[4].Kill()
		time.Sleep(10 * time.Second)
		backup := nodes[2].Disk.Clone()
		appendAtOffset(t, c, lastValue, 1)
		for _, node := range nodes[:3] {
			node.Kill()
		}
		damageLastValue(t, nodes[1])
		require.NoError(t, nodes[2].Disk.RestoreFiles(backup, true))
		for _, node := range nodes[1:] {
			node.Start()
		}
		time.Sleep(30 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := c.Client.Append(ctx, testLog, client.Record{Value: []byte("too early")})
		require.Error(t, err)
		nodes[0].Start()
		appendAtOffset(t, c, "after the return", 2)
		c.WaitUntilHealthy()
		c.VerifyReplicas()
	})
}

func TestSoleReplicaResumesAfterPowerLossesBeforeEachWrite(t *testing.T) {
	Run(t, Options{NodeCount: 1}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(1, testLog)
		node := c.Nodes[0]
		for offset := range uint64(120) {
			value := fmt.Sprint("value ", offset)
			node.LosePowerBeforeWrite(1 + int(offset%30))
			batch := client.Batch{IdempotencyKey: value, Records: []client.Record{{Value: []byte(value)}}}
			_, err := c.Client.AppendBatch(t.Context(), testLog, batch)
			time.Sleep(15 * time.Second) // The store makes a checkpoint.
			node.LosePowerBeforeWrite(0)
			node.Start()
			time.Sleep(15 * time.Second)
			if err != nil {
				appendAtOffset(t, c, value, offset)
			}
		}
		appendAtOffset(t, c, "last", 120)
		c.VerifyReplicas()
	})
}
