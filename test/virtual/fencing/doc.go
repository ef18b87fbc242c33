// Package fencing tests deletion and forced recovery on whole clusters, with partitions and power losses.
package fencing
