// Command weir runs and administers a replicated log service.
package main

import (
	"os"

	"github.com/saltmarsh/weir/internal/app/cli"
)

func main() {
	os.Exit(cli.Main())
}
