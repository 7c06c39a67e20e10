// Command chunksched runs every role of a cluster, and its client commands.
package main

import (
	"os"

	"github.com/fathom-archive/chunksched/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:])) }
