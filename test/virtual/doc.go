// Package virtual runs whole clusters in one process and in virtual time: the daemon with its node, membership,
// server and administration, and real clients, on the networks and disks of the packages network and disk.
//
//	virtual.Run(t, virtual.Options{NodeCount: 3}, func(t *testing.T, c *virtual.Cluster) {
//		c.CreateLogs(3, "payments")
//		c.FindLeader("payments").LosePower()
//		_, err := c.Client.Append(t.Context(), "payments", client.Record{Value: []byte("a")})
//		require.NoError(t, err)
//	})
//
// time.Sleep lets the cluster run. Computation takes no virtual time, so CPU overload and memory limits need real
// processes. A seed fixes the election timeouts and the random choices of disks and network, but not the order of
// goroutines, so two runs of one seed can differ.
//
// Virtual time stops while any goroutine waits for a sync.Mutex or for the kernel. The product therefore uses
// iolock.Mutex wherever a holder can wait, and Run reports a clock that has stopped.
package virtual
