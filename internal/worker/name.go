package worker

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

// machineIDPaths identify a Linux installation and its hardware, where they are readable.
var machineIDPaths = []string{"/etc/machine-id", "/sys/class/dmi/id/product_uuid"}

// deriveNameSuffix depends on nothing in the data directory. So a worker that repeats its join, or
// has lost its disk, takes no further use of its invitation.
func deriveNameSuffix(dataDirectory string) string {
	// Each input is optional.
	hostName, _ := os.Hostname()
	path, _ := filepath.Abs(dataDirectory)
	inputs := []string{hostName, path}
	for _, path := range machineIDPaths {
		id, _ := os.ReadFile(path)
		inputs = append(inputs, string(id))
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "chunksched worker %q", inputs))
	return hex.EncodeToString(digest[:])[:nodeprotocol.DefaultSuffixLength]
}
