package nat

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// attemptTimeout follows from heartbeat_interval=1s.
const repairDelay, attemptTimeout = 5 * time.Second, 15 * time.Second

// linkFault separates gateways from workers, all of which still reach the schedulers.
type linkFault struct {
	// Each of these hosts has one gateway, and the site that precedes any digit of its name.
	gateways []string
	// The host "holders" has the three workers with every replica of one dataset, and "others" has four more.
	// workerSites gives their sites.
	workerSites map[string]string
	hasRelays   bool
	// Each pair of hosts loses its link.
	failedLinks [][2]string
	// isRejecting answers a packet with a reset instead of dropping it.
	isRejecting bool
	// forwarder, if not empty, is a gateway that must carry detours.
	forwarder      string
	expectsTunnels bool
	// drainedWorker, if not empty, is drained while the links are down.
	drainedWorker string
}

func listLinks(first, second []string) (links [][2]string) {
	for _, from := range first {
		for _, to := range second {
			links = append(links, [2]string{from, to})
		}
	}
	return links
}

func TestFailedLinkFailsNoQueryAndMovesNoReplica(t *testing.T) {
	east, west, holders := []string{"east1", "east2", "east3"}, []string{"west1", "west2"}, []string{"holders"}
	sites := map[string]string{"holders": "west", "others": "east"}
	siteLinks := listLinks(append(slices.Clone(east), "others"), append(slices.Clone(west), "holders"))
	for name, fault := range map[string]linkFault{
		"holders_admit_only_schedulers":             {gateways: east[:2], failedLinks: listLinks(east[:2], holders)},
		"holders_reject_all_but_schedulers":         {gateways: east[:2], failedLinks: listLinks(east[:2], holders), isRejecting: true},
		"holders_admit_only_schedulers_with_relays": {gateways: east[:2], failedLinks: listLinks(east[:2], holders), hasRelays: true, expectsTunnels: true},
		"gateway_reaches_no_worker": {
			gateways: []string{"1", "2"}, failedLinks: listLinks([]string{"1"}, []string{"holders", "others"}), hasRelays: true, forwarder: "2",
		},
		"sites_without_workers_reach_disjoint_workers": {
			gateways: []string{"east1", "west1"}, failedLinks: [][2]string{{"east1", "others"}, {"west1", "holders"}}, hasRelays: true, forwarder: "east1",
		},
		"minority_site_is_cut_off":                 {gateways: slices.Concat(east, west), workerSites: sites, failedLinks: siteLinks},
		"minority_site_is_reached_through_another": {gateways: slices.Concat(east, west, []string{"north1"}), workerSites: sites, failedLinks: siteLinks, hasRelays: true, forwarder: "north1"},
	} {
		t.Run(name, func(t *testing.T) { runInHub(t, fault.runTest) })
	}
}

func TestDrainBehindAFailedLinkFailsNoQuery(t *testing.T) {
	gateways := []string{"east1", "east2"}
	runInHub(t, linkFault{gateways: gateways, failedLinks: listLinks(gateways, []string{"holders", "others"}), drainedWorker: "holders-0"}.runTest)
}

func (f linkFault) runTest(hub *host) {
	t, c := hub.t, startCluster(hub, "heartbeat_interval=1s", "pause_rebalance=true", fmt.Sprint("repair_delay=", repairDelay))
	hosts, gateways := map[string]*host{}, []*node{}
	for _, name := range f.gateways {
		hosts[name] = hub.addHost(createVirtualEthernet)
		flags := map[bool]string{true: "--relay-listen :7403"}[f.hasRelays]
		if site := strings.TrimRight(name, "123"); site != "" {
			flags += " --site " + site
		}
		gateways = append(gateways, c.startGateway(hosts[name], "gateway-"+name, flags))
	}
	startWorkers := func(hostName string, count int) {
		hosts[hostName] = hub.addHost(createVirtualEthernet)
		for index := range count {
			flags := map[bool]string{true: "--site " + f.workerSites[hostName]}[f.workerSites != nil]
			c.startWorker(hosts[hostName], fmt.Sprint(hostName, "-", index), flags)
		}
	}
	startWorkers("holders", 3)
	c.waitForWorkers(3)
	c.waitForGateways(gateways...)
	fixed := c.createWorkload("fixed", 4, 3)
	startWorkers("others", 4)
	c.waitForWorkers(7)
	corrected, initialHolders := c.createWorkload("corrected", 4, 3), c.listHolders("fixed")
	fixed.startQueries(gateways...)
	corrected.startLoad(gateways...)
	corrected.waitForProgress()

	hub.runScript("nft '%s'", f.buildRules(hosts))
	if f.drainedWorker != "" {
		require.Contains(t, fmt.Sprint(initialHolders), f.drainedWorker)
		c.runCommand("node drain %s", f.drainedWorker)
	}
	for endsAt := time.Now().Add(2 * repairDelay); time.Now().Before(endsAt); {
		corrected.waitForProgress()
		fixed.checkAllChunks(gateways...)
		for _, worker := range c.listWorkers() {
			require.NotEqual(t, "dead", worker.Liveness, worker.Name)
		}
	}
	assert.Less(t, time.Duration(fixed.slowestQuery.Load()), attemptTimeout, "a read has waited for a dial that cannot succeed")
	if f.drainedWorker == "" {
		assert.Equal(t, initialHolders, c.listHolders("fixed"))
	} else {
		waitUntil(t, "the drain has moved every replica", func() bool { return !strings.Contains(fmt.Sprint(c.listHolders("fixed")), f.drainedWorker) })
	}
	if f.forwarder != "" {
		assert.Positive(t, gateways[slices.Index(f.gateways, f.forwarder)].getMetric("chunksched_relay_bytes_total"))
	}
	if f.expectsTunnels {
		waitUntil(t, "the holders have tunnels", func() bool { return strings.Count(c.runCommand("node list"), "relayed by") == 3 })
	} else {
		waitUntil(t, "status names a gateway", func() bool { return strings.Contains(c.runCommand("status"), "take detours") })
		hub.runScript("nft flush chain ip filter links")
	}
	waitUntil(t, "no read takes a detour", func() bool {
		const series = `chunksched_gateway_read_attempts_total{kind="detour"}`
		return !slices.ContainsFunc(gateways, func(gateway *node) bool {
			detourCount := gateway.getMetric(series)
			fixed.checkAllChunks(gateway)
			return gateway.getMetric(series) > detourCount
		})
	})
}

// buildRules lets workers connect to relays if the fault is that of their firewalls.
func (f linkFault) buildRules(hosts map[string]*host) string {
	verdict := map[bool]string{false: "drop", true: "meta l4proto tcp reject with tcp reset"}[f.isRejecting]
	var rules strings.Builder
	if f.expectsTunnels {
		rules.WriteString("add rule ip filter links tcp dport 7403 accept; add rule ip filter links tcp sport 7403 accept;")
	}
	for _, link := range f.failedLinks {
		fmt.Fprintf(&rules, "add rule ip filter links ip saddr %s ip daddr %s %s; add rule ip filter links ip saddr %[2]s ip daddr %[1]s %[3]s;",
			hosts[link[0]].address, hosts[link[1]].address, verdict)
	}
	return rules.String()
}
