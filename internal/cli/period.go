package cli

import (
	"errors"
	"time"

	"github.com/prometheus/common/model"
)

// parsePeriod accepts Go's syntax, and also days and weeks.
func parsePeriod(text string) (time.Duration, error) {
	if period, err := time.ParseDuration(text); err == nil && period >= 0 {
		return period, nil
	}
	period, err := model.ParseDuration(text)
	if err != nil {
		return 0, errors.New("expected a duration such as 90m, 12h or 30d")
	}
	return time.Duration(period), nil
}
