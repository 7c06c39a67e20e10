package nodeprotocol

import "strings"

// TruncateMessage makes a text fit for the log: short, and valid UTF-8.
func TruncateMessage(message string) string {
	const maxMessageBytes = 400
	if len(message) > maxMessageBytes {
		// A substring would keep the whole message in memory.
		message = strings.Clone(message[:maxMessageBytes])
	}
	return strings.ToValidUTF8(message, "")
}
