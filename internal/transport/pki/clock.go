package pki

import (
	"context"
	"crypto/tls"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

const (
	clockPollInterval = 5 * time.Second
	clockPollTimeout  = 10 * time.Second
	// clusterTimeTimeout delays a command on a machine that reaches no scheduler.
	clusterTimeTimeout = 3 * time.Second
	// minClusterTimeSamples is a majority of the three schedulers, however many addresses a client has.
	minClusterTimeSamples = 2
)

// These headers have times in RFC 3339 with fractional seconds.
const (
	// clockHeader has the sender's wall clock. v0.4.0 sends only Date.
	clockHeader = "Chunksched-Time"
	// medianClockHeader has the median of three clocks. It is absent until the sender has read both of its peers'.
	medianClockHeader = "Chunksched-Median-Time"
)

// AnnounceClock adds the headers from which PollClocks and FetchClusterTime read the time.
func (c *Credentials) AnnounceClock(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(clockHeader, time.Now().UTC().Format(time.RFC3339Nano))
		c.clock.writeMedian(writer.Header())
		next.ServeHTTP(writer, request)
	})
}

func (m *medianClock) writeMedian(header http.Header) {
	if now := time.Now(); len(m.appendReadings(nil, now)) >= minClusterTimeSamples {
		header.Set(medianClockHeader, m.getTimeAt(now).UTC().Format(time.RFC3339Nano))
	}
}

// clockSample bounds the wall clock of a scheduler at receivedAt, which has a monotonic reading.
type clockSample struct {
	address                      string
	earliest, latest, receivedAt time.Time
	// median is that of medianClockHeader, or zero.
	median time.Time
}

// medianClock decides issue times and expiry, so that one wrong wall clock neither extends nor shortens
// a lifetime. Its zero value is the local clock.
type medianClock struct {
	mutex sync.RWMutex
	// samples is by scheduler name. The sample of an unreachable scheduler remains valid.
	samples map[string]clockSample
}

func clampTime(value, earliest, latest time.Time) time.Time {
	switch {
	case value.Before(earliest):
		return earliest
	case value.After(latest):
		return latest
	}
	return value
}

// getTime returns the local time, unless a majority of the clocks is ahead of it, or behind it.
func (m *medianClock) getTime() time.Time { return m.getTimeAt(time.Now()) }

func (m *medianClock) getTimeAt(now time.Time) time.Time {
	lower, upper := m.getMedians(now)
	return clampTime(now, lower, upper)
}

// getExpiryTime is getTime, but resolves a tie for the later clock, so that credentials fail closed. It ignores
// one that is over clockSkew ahead, which could also expire the credentials that renew on schedule.
func (m *medianClock) getExpiryTime() time.Time {
	now := time.Now()
	lower, upper := m.getMedians(now)
	median := clampTime(now, lower, upper)
	if upper.Sub(median) > clockSkew {
		return median
	}
	return upper
}

// getMedians returns the two middle readings of the samples and the local clock, which are equal for an odd count.
func (m *medianClock) getMedians(now time.Time) (lower, upper time.Time) {
	return findMedians(m.appendReadings(append(make([]time.Time, 0, 4), now), now))
}

// appendReadings appends the time nearest to now that each sample permits.
func (m *medianClock) appendReadings(times []time.Time, now time.Time) []time.Time {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, sample := range m.samples {
		age := now.Sub(sample.receivedAt)
		times = append(times, clampTime(now, sample.earliest.Add(age), sample.latest.Add(age)))
	}
	return times
}

func findMedians(times []time.Time) (lower, upper time.Time) {
	slices.SortFunc(times, time.Time.Compare)
	return times[(len(times)-1)/2], times[len(times)/2]
}

// ConvertToMedianClock returns the reading of the schedulers' median clock at localTime.
func (c *Credentials) ConvertToMedianClock(localTime time.Time) time.Time {
	now := time.Now()
	return c.clock.getTimeAt(now).Add(localTime.Sub(now))
}

// storeSample also deletes the samples of replaced schedulers. addresses are those of the current ones.
func (m *medianClock) storeSample(name string, sample clockSample, addresses []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.samples == nil {
		m.samples = map[string]clockSample{}
	}
	maps.DeleteFunc(m.samples, func(_ string, other clockSample) bool {
		return other.address == sample.address || !slices.Contains(addresses, other.address)
	})
	m.samples[name] = sample
}

// PollClocks reads the clocks of the schedulers at getAddresses until ctx ends. Client
// certificates and join tokens then expire by the median of those and the local clock.
func (c *Credentials) PollClocks(ctx context.Context, getAddresses func() []string) {
	// The first intervals are short, because the peers may start just after this scheduler.
	for interval := clockPollInterval / 32; ; interval = min(2*interval, clockPollInterval) {
		c.sampleClocks(ctx, getAddresses())
		if !ctxtime.Sleep(ctx, interval) {
			return
		}
	}
}

// FetchClusterTime returns the time by which the schedulers at addresses judge expiry.
// It is the local time unless two different schedulers answer within clusterTimeTimeout, or one with its median.
func (a *Authority) FetchClusterTime(addresses []string) time.Time {
	ctx, cancel := context.WithTimeout(context.Background(), clusterTimeTimeout)
	defer cancel()
	anonymous := &Credentials{ca: a.certificate}
	anonymous.sampleClocks(ctx, addresses)
	now := time.Now()
	times := anonymous.clock.appendReadings(nil, now)
	if len(times) < minClusterTimeSamples {
		for _, sample := range anonymous.clock.samples {
			if !sample.median.IsZero() {
				return sample.median.Add(now.Sub(sample.receivedAt))
			}
		}
		return now
	}
	// The local clock only resolves a tie.
	lower, upper := findMedians(times)
	return clampTime(now, lower, upper)
}

// sampleClocks reads the Date header, which every release sends, even while it is not ready.
func (c *Credentials) sampleClocks(ctx context.Context, addresses []string) {
	ctx, cancel := context.WithTimeout(ctx, clockPollTimeout)
	defer cancel()
	transport := &http.Transport{
		DialContext: (&net.Dialer{Timeout: clockPollTimeout}).DialContext, TLSHandshakeTimeout: clockPollTimeout,
		TLSClientConfig: c.newClockTLS(), DisableKeepAlives: true,
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, address := range addresses {
		request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+address+"/healthz", nil)
		if err != nil || address == "" {
			continue
		}
		calls.Go(func() {
			sentAt := time.Now()
			response, err := transport.RoundTrip(request)
			if err != nil {
				return
			}
			defer response.Body.Close()
			receivedAt, name := time.Now(), response.TLS.PeerCertificates[0].Subject.CommonName
			if date, err := http.ParseTime(response.Header.Get("Date")); err == nil && name != c.identity.Name {
				// Date is truncated to seconds.
				earliest, err := time.Parse(time.RFC3339Nano, response.Header.Get(clockHeader))
				if err != nil {
					earliest = date
				}
				median, _ := time.Parse(time.RFC3339Nano, response.Header.Get(medianClockHeader)) // It is optional.
				latest := date.Add(time.Second + receivedAt.Sub(sentAt))
				c.clock.storeSample(name, clockSample{address, earliest, latest, receivedAt, median}, addresses)
			}
		})
	}
}

// newClockTLS sends no certificate and ignores the dates of the scheduler's, because either
// clock may be wrong. The holder of an expired one also has the CA key.
func (c *Credentials) newClockTLS() *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			leaf := state.PeerCertificates[0]
			if err := leaf.CheckSignatureFrom(c.ca); err != nil {
				return err
			}
			_, err := c.checkPeer(leaf, []Role{RoleScheduler})
			return err
		},
	}
}
