package gateway_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

const (
	largeFollowerCount = 10000
	// followedGatewayVariable gives the child process the gateway's address and the value of since.
	followedGatewayVariable = "CHUNKSCHED_FOLLOWED_GATEWAY"
	followersAnsweredLine   = "every follower has the change\n"
)

// The followers run in a child process, so that each process needs only one file descriptor for each.
func TestOneChangeAnswersTenThousandFollowersWithinASecond(t *testing.T) {
	if target := os.Getenv(followedGatewayVariable); target != "" {
		runFollowerProcess(t, target)
		return
	}
	if os.Getenv("CHUNKSCHED_FOLLOWERS") != "1" {
		t.Skip("it must run alone; set CHUNKSCHED_FOLLOWERS=1")
	}
	cluster := fakecluster.New(t, nil)
	since := cluster.PutChunks(0, 10)
	g := startGateway(t, cluster)
	executable, err := os.Executable()
	require.NoError(t, err)
	child := exec.CommandContext(t.Context(), executable, "-test.run", "^"+t.Name()+"$")
	child.Env = append(os.Environ(), fmt.Sprintf("%s=%s %d", followedGatewayVariable, g.address, since))
	stdout, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() })
	g.waitUntil(func() bool { return g.hasMetric(fmt.Sprint("followers ", largeFollowerCount)) })

	startedAt := time.Now()
	cluster.PutChunks(10, 20)
	line, err := bufio.NewReader(stdout).ReadString('\n')
	elapsed := time.Since(startedAt)
	require.NoError(t, err)
	require.Equal(t, followersAnsweredLine, line)
	t.Logf("%d followers had the change after %s", largeFollowerCount, elapsed)
	assert.Less(t, elapsed, time.Second)
}

func runFollowerProcess(t *testing.T, target string) {
	g := &testGateway{t: t}
	var since uint64
	_, err := fmt.Sscan(target, &g.address, &since)
	require.NoError(t, err)
	for _, connection := range g.sendFeedRequests(largeFollowerCount, since) {
		require.Contains(t, string(readAnswer(t, connection).body), fmt.Sprintf(`"since":%d,"ranges":[{"start":10,"end":20}]`, since))
	}
	fmt.Print(followersAnsweredLine)
}
