package virtual

import (
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/loadgen"
)

// StartLoad runs the open-loop load of "weir bench" through Client. It returns when the logs exist and the first append
// is due. Unless config selects other groups, the result has latencies and misses for each log, in all and by second.
func (c *Cluster) StartLoad(config loadgen.Config) (waitForResult func() *loadgen.Result) {
	return c.StartLoadFrom(c.Client, config)
}

// StartLoadFrom is StartLoad through sender.
func (c *Cluster) StartLoadFrom(sender *client.Client, config loadgen.Config) (waitForResult func() *loadgen.Result) {
	if config.Groups == nil && config.GroupByNodes == nil && !config.GroupByLeader {
		for index := range config.Logs {
			config.Groups = append(config.Groups, config.FormatLogName(index))
		}
	}
	started := make(chan struct{})
	config.OnStart = sync.OnceFunc(func() { close(started) })
	var result *loadgen.Result
	var err error
	var generator sync.WaitGroup
	generator.Go(func() {
		defer config.OnStart()
		result, err = loadgen.Run(c.t.Context(), sender, config)
	})
	c.t.Cleanup(generator.Wait)
	<-started
	return func() *loadgen.Result {
		c.t.Helper()
		generator.Wait()
		require.NoError(c.t, err)
		require.NoError(c.t, result.CheckCorrectness())
		return result
	}
}
