package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// validate checks the conditions that involve several keys.
func (s *Scenario) validate() error {
	if len(s.Datasets) == 0 {
		return errors.New("datasets must list at least one dataset")
	}
	if err := s.validateDatasetNames(); err != nil {
		return err
	}
	var workerCount, chunkCount float64
	for _, class := range s.Workers {
		workerCount += float64(class.Count)
	}
	if workerCount == 0 {
		return errors.New("workers must list at least one class with a count above 0")
	}
	for _, dataset := range s.Datasets {
		chunkCount += float64(dataset.Chunks)
	}
	seconds := s.Duration.Seconds()
	workerCount += s.Churn.Joins * seconds
	chunkCount += s.Appends.Rate * seconds
	eventCount := seconds * (s.Churn.Joins + s.Churn.Crashes + s.Churn.Drains + s.Churn.Restarts + s.Corrections.Rate + s.Appends.Rate + s.Reorganizations.Rate)
	for _, dataset := range s.Datasets {
		chunkCount, eventCount = chunkCount+dataset.AppendRate*seconds, eventCount+dataset.AppendRate*seconds
		if dataset.Writer != nil {
			eventCount += dataset.Writer.ReorganizationRate * seconds
		}
	}
	for _, event := range s.Events {
		if err := s.validateEvent(event); err != nil {
			return err
		}
		times := float64(event.Times)
		eventCount += times
		chunkCount += times * float64(event.Into)
		switch event.Action {
		case JoinWorkers:
			workerCount += times * float64(event.Count)
		case AppendChunks:
			chunkCount += times * float64(event.Count)
		}
	}
	switch {
	case workerCount > maxWorkers:
		return fmt.Errorf("the scenario starts about %.0f workers; the limit is %d", workerCount, maxWorkers)
	case chunkCount > maxChunks:
		return fmt.Errorf("the scenario creates about %.0f chunks; the limit is %d", chunkCount, maxChunks)
	case eventCount > maxTimelineEvents:
		return fmt.Errorf("the scenario has about %.0f events and arrivals; the limit is %d", eventCount, maxTimelineEvents)
	case s.Queries.LongFraction > 0 && s.Queries.LongDuration > s.Settings.MaxQueryDuration:
		return fmt.Errorf("long_duration %s exceeds max_query_duration %s", s.Queries.LongDuration, s.Settings.MaxQueryDuration)
	}
	return nil
}

func (s *Scenario) validateEvent(event Event) error {
	lastSeconds := event.At.Seconds() + float64(event.Times-1)*event.Every.Seconds()
	// The comparison is in integers, which neither round nor overflow here.
	isAfterDuration := event.At > s.Duration || event.Times > 1 && time.Duration(event.Times-1) > (s.Duration-event.At)/event.Every
	switch {
	case isAfterDuration:
		return newLineError(event.Line, "the last occurrence of %s, at %gs, is after duration %s", event.Action, lastSeconds, s.Duration)
	case event.Class != "" && s.findClass(event.Class) < 0:
		return newLineError(event.Line, "class: no worker class is named %q", event.Class)
	case s.FindDatasets(event.Dataset).Count == 0:
		return newLineError(event.Line, "dataset: no dataset is named %q", event.Dataset)
	case event.Provider != "" && !s.hasProvider(event.Provider):
		return newLineError(event.Line, "provider: no provider is named %q", event.Provider)
	case event.Action == PartitionSite && (event.Site == "" || s.FindSite(event.Site) < 0):
		return newLineError(event.Line, "site: no site is named %q", event.Site)
	case event.Action == RevertChange && !s.hasAtomicCorrectionBy(event.At):
		return newLineError(event.Line, "revert_change needs an earlier correct_chunks event with atomic: true")
	case event.Action == CorrectChunks || event.Action == RepartitionChunks:
		if err := s.checkWithoutWriter(event.Dataset, string(event.Action)); err != nil {
			return newLineError(event.Line, "%v", err)
		}
	}
	return nil
}

func (s *Scenario) hasAtomicCorrectionBy(deadline time.Duration) bool {
	return slices.ContainsFunc(s.Events, func(event Event) bool { return event.Atomic && event.At <= deadline })
}
