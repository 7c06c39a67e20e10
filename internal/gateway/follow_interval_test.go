package gateway

import "time"

func init() { segmentInterval = time.Minute }
