// Command weir runs and administers a replicated log service.
package main

import (
	"os"

	"github.com/saltmarsh/weir/internal/cli"
)

func main() {
	os.Exit(cli.Main())
}
