package shard

import (
	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/ids"
)

// healthCache returns the reports of a table by reference. Each run of a replica reads a few fields of several reports,
// and copying those took 3% of the shard's time.
type healthCache struct {
	table   *health.Table
	reports map[ids.NodeID]*health.Report
}

func (c *healthCache) setTable(table *health.Table) {
	if table != c.table {
		c.table = table
		clear(c.reports)
	}
}

func (c *healthCache) find(node ids.NodeID) *health.Report {
	report := c.reports[node]
	if report == nil {
		report = new(c.table.Find(node))
		c.reports[node] = report
	}
	return report
}
