package docs

import (
	"fmt"
	"testing"

	"github.com/dustin/go-humanize"

	"github.com/saltmarsh/weir/internal/core/budget"
)

func TestMemoryTableMatchesTheBudget(t *testing.T) {
	kindNames := map[budget.Kind]string{
		budget.Transient: "Transient", budget.Shrinkable: "Shrinkable",
		budget.Nested: "Part of the entry cache", budget.Retained: "Retained",
	}
	var rows []string
	for share := range budget.ShareCount {
		row := share.Definition()
		defaultSize := humanize.IBytes(uint64(share.ComputeBytes(budget.DefaultMemoryBytes)))
		rows = append(rows, fmt.Sprintf("| %s | %d/%d | %s | %s | %s |",
			row.Contents, row.Numerator, row.Denominator, defaultSize, kindNames[row.Kind], row.AtLimit))
	}
	requireLastTable(t, "docs/limits.md", rows)
}
