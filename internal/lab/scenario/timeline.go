package scenario

import (
	"cmp"
	"slices"
	"strconv"
	"time"
)

// BuildTimeline returns every occurrence of the file's events, merged with the
// Poisson arrivals of churn, corrections, appends and reorganizations, in time order. An arrival
// is an event with Background set and, unless it is a reorganization, a count of 1; a restart is a crash with a
// duration. Each source has its own generator, so changing one rate leaves the
// other arrivals as they were.
func (s *Scenario) BuildTimeline() []Event {
	var timeline []Event
	for index, event := range s.Events {
		random := s.NewRandom("event " + strconv.Itoa(index))
		for occurrence := range event.Times {
			instance := event
			instance.At += time.Duration(occurrence) * event.Every
			instance.Every, instance.Times, instance.seed = 0, 1, random.Uint64()
			timeline = append(timeline, instance)
		}
	}
	restarts := s.drawArrivals("restarts", s.Churn.Restarts, Event{Action: CrashWorkers})
	random := s.NewRandom("restart_downtime")
	for index := range restarts {
		restarts[index].Duration = max(time.Millisecond, time.Duration(random.ExpFloat64()*float64(s.Churn.RestartDowntime)))
	}
	timeline = slices.Concat(timeline, restarts,
		s.drawArrivals("joins", s.Churn.Joins, Event{Action: JoinWorkers}),
		s.drawArrivals("crashes", s.Churn.Crashes, Event{Action: CrashWorkers}),
		s.drawArrivals("drains", s.Churn.Drains, Event{Action: DrainWorkers}),
		s.drawArrivals("corrections", s.Corrections.Rate, Event{Action: CorrectChunks, Dataset: s.Corrections.Dataset}),
		s.drawArrivals("appends", s.Appends.Rate, Event{Action: AppendChunks, Dataset: s.Appends.Dataset}),
		s.drawReorganizations(s.Reorganizations, ""), s.drawDatasetArrivals())
	slices.SortStableFunc(timeline, CompareEventTimes)
	return timeline
}

// CompareEventTimes orders events by At.
func CompareEventTimes(a, b Event) int { return cmp.Compare(a.At, b.At) }

func (s *Scenario) drawArrivals(stream string, rate float64, template Event) []Event {
	if rate == 0 {
		return nil
	}
	var arrivals []Event
	random := s.NewRandom(stream)
	for seconds := random.ExpFloat64() / rate; seconds < s.Duration.Seconds(); seconds += random.ExpFloat64() / rate {
		arrivals = append(arrivals, Event{
			At: time.Duration(
				seconds * float64(time.Second),
			),
			Action:          template.Action,
			Dataset:         template.Dataset,
			Times:           1,
			Count:           1,
			Select:          SelectRandom,
			Disk:            DiskIntact,
			ChangedFraction: s.Corrections.ChangedFraction,
			Background:      true,
			seed:            random.Uint64(),
		})
	}
	return arrivals
}
