package consensus

import (
	"bytes"
	"errors"
	"flag"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	"github.com/stretchr/testify/require"
)

var flipsEveryBit = flag.Bool("every-bit", false, "flip all bits in TestFlippedBitIsDetectedOrHarmless, instead of one of each byte")

// storedContent is what Raft and the state machine read from a directory.
type storedContent struct {
	HistoryID string
	Term      uint64
	Entries   []raft.Log
	Meta      raft.SnapshotMeta
	State     []byte
}

// readContent opens the directory of a stopped node. isDistrusted means that the node knows that it has lost data.
func (c *testCluster) readContent(name string) (content storedContent, isDistrusted bool, err error) {
	node, err := Open(c.buildConfig(name))
	if err != nil {
		return content, false, err
	}
	defer func() { require.NoError(c.t, node.Close()) }()
	content.HistoryID, content.Term = node.applier.getHistoryID(), node.store.getTerm()
	checkpoint, _ := node.store.getCheckpoint()
	for index := checkpoint.Index + 1; index <= node.store.getLastPosition().Index; index++ {
		var entry raft.Log
		if node.store.readEntry(index, &entry) == nil {
			entry.AppendedAt = time.Time{}
			entry.Data, entry.Extensions = append([]byte{}, entry.Data...), append([]byte{}, entry.Extensions...)
			content.Entries = append(content.Entries, entry)
		}
	}
	checkpoints, err := node.store.List()
	require.NoError(c.t, err)
	if len(checkpoints) > 0 {
		meta, reader, err := node.store.Open(checkpoints[0].ID)
		if err != nil {
			return content, false, describeCorruption(err)
		}
		content.Meta = *meta
		content.Meta.Peers = nil // Raft reads it only at checkpoint version 0.
		content.State, err = io.ReadAll(reader)
		require.NoError(c.t, errors.Join(err, reader.Close()))
	}
	return content, node.recovery.getEvidence().showsLostData(), nil
}

// buildDirectory stops a cluster whose logs have two terms, and returns the leader's name.
func (c *testCluster) buildDirectory(hasCheckpoint bool) string {
	former, successor, _ := c.startAll()
	c.commit(former, "first")
	require.NoError(c.t, former.TransferLeadership(c.t.Context(), successor))
	leader := c.waitForLeader(successor)
	if hasCheckpoint {
		require.NoError(c.t, leader.raft.Load().Snapshot().Error())
	}
	c.commit(leader, buildCommands("command", 6)...)
	c.stop(testNames...)
	return successor
}

func readFiles(t *testing.T, directory string) map[string][]byte {
	files := map[string][]byte{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}

func TestFlippedBitIsDetectedOrHarmless(t *testing.T) {
	for testName, hasCheckpoint := range map[string]bool{"log": false, "checkpoint": true} {
		t.Run(testName, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				name := c.buildDirectory(hasCheckpoint)
				intactDisk, files := c.copyDisk(name), readFiles(t, c.directories[name])
				expected, _, err := c.readContent(name)
				require.NoError(t, err)
				flipCount, detectedCount := 0, 0
				for path, original := range files {
					for bitIndex := range 8 * len(original) {
						offset, bit := bitIndex/8, bitIndex%8
						isPadding := len(bytes.Trim(original[max(0, offset-16):min(offset+16, len(original))], "\x00")) == 0
						if isPadding || !*flipsEveryBit && bit != (offset+offset/8)%8 {
							continue
						}
						c.restoreDisk(name, intactDisk)
						damaged := slices.Clone(original)
						damaged[offset] ^= 1 << bit
						require.NoError(t, os.WriteFile(path, damaged, 0o600))
						actual, isDistrusted, err := c.readContent(name)
						flipCount++
						if err != nil {
							require.ErrorContains(t, err, "empty the data directory")
						}
						if err != nil || isDistrusted {
							detectedCount++
						} else {
							require.Equal(t, expected, actual, "bit %d at offset %d of %s", bit, offset, path)
						}
					}
				}
				t.Logf("%d of %d flips were detected", detectedCount, flipCount)
			})
		})
	}
}

// Both releases stored their entries without a checksum of the term and the type.
func TestDamagedEntryOfAnEarlierReleaseIsRefused(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		name := c.buildDirectory(false)
		intact, _, err := c.readContent(name)
		require.NoError(t, err)
		openWithEntry := func(replacement raft.Log) error {
			path := filepath.Join(c.directories[name], logFileName)
			require.NoError(t, os.Remove(path))
			earlier, err := raftboltdb.New(raftboltdb.Options{Path: path, MsgpackUseNewTimeFormat: true})
			require.NoError(t, err)
			require.NoError(t, earlier.SetUint64([]byte(keyCurrentTerm), intact.Term))
			require.NoError(t, earlier.Set([]byte(keyHistoryID), []byte(strconv.Quote(intact.HistoryID))))
			for _, entry := range append(slices.Clone(intact.Entries), replacement) {
				entry.AppendedAt = time.Now()
				require.NoError(t, earlier.StoreLog(&entry))
			}
			require.NoError(t, earlier.Close())
			actual, _, err := c.readContent(name)
			if err == nil {
				require.Equal(t, intact, actual)
			}
			return err
		}
		require.NoError(t, openWithEntry(intact.Entries[0]))
		for _, entry := range intact.Entries {
			var variants []raft.Log
			for bit := range 4 {
				variants = append(variants, entry, entry)
				variants[2*bit].Term ^= 1 << bit
				variants[2*bit+1].Type ^= 1 << bit
			}
			if entry.Type == raft.LogConfiguration {
				variants = append(variants, *buildMembershipEntry([]string{"a", "b", "g"}))
			}
			for _, variant := range variants {
				require.ErrorContains(t, openWithEntry(variant), "empty the data directory", "%+v", variant)
			}
		}
	})
}

func TestReplacementCatchesUpWhileTheLeadersCheckpointIsDamaged(t *testing.T) {
	replaceText := func(fileName, old, replacement string) func(string) error {
		return func(directory string) error {
			path := filepath.Join(directory, fileName)
			content, err := os.ReadFile(path)
			return errors.Join(err, os.WriteFile(path, bytes.Replace(content, []byte(old), []byte(replacement), 1), 0o600))
		}
	}
	for name, damage := range map[string]func(string) error{
		"state":   replaceText("state.bin", "command", "Command"),
		"index":   replaceText("meta.json", `"Index":`, `"Index":1`),
		"size":    replaceText("meta.json", `"Size":`, `"Size":1`),
		"members": replaceText("meta.json", `"Suffrage":0`, `"Suffrage":1`),
		"syntax":  replaceText("meta.json", `{`, `[`),
		"deleted": os.RemoveAll,
		"unwritable": func(directory string) error {
			return errors.Join(os.RemoveAll(filepath.Dir(directory)), os.Symlink("missing", filepath.Dir(directory)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				c.configure = func(config *Config) { config.CheckpointEntryCount = 100 }
				leader, replaced, _ := c.startAll()
				commands := buildCommands("command", 110)
				c.commit(leader, commands...)
				time.Sleep(time.Second)
				paths, err := filepath.Glob(filepath.Join(c.directories[leader.name], "snapshots", "*"))
				require.NoError(t, err)
				require.NoError(t, damage(paths[0]))
				c.stop(replaced)
				c.wipeDisk(replaced)
				c.start(replaced)
				c.waitUntilReady(replaced)
				c.stop(leader.name)
				c.commit(c.waitForLeader(testNames...), "last")
				c.requireCommands(append(commands, "last")...)
			})
		})
	}
}

func TestFollowerThatCannotLoadACommittedRestoreStops(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.history = nil
		leader, name, _ := c.startAll()
		follower := c.processes[name]
		synctest.Wait()
		follower.machine.restoreError = errors.New("unknown format version")
		require.NoError(t, leader.Restore(t.Context(), strings.NewReader(`["restored"]`)))
		c.commit(leader, "after")
		time.Sleep(settleTime)
		require.False(t, follower.IsReady())
		require.Empty(t, follower.machine.getCommands())
		require.ErrorIs(t, <-follower.Failed(), follower.machine.restoreError)

		c.stop(name)
		c.start(name)
		c.requireCommands("restored", "after")
	})
}

func TestDatabaseOpensAfterWholePagesAreDeleted(t *testing.T) {
	for _, deleted := range [][2]uint64{{1, 60}, {40, 100}, {1, 100}} {
		s := &store{directory: t.TempDir()}
		path := filepath.Join(s.directory, logFileName)
		require.NoError(t, s.openDatabase(path))
		for index := range uint64(100) {
			require.NoError(t, s.writeEntries([]*raft.Log{{Index: index + 1, Data: make([]byte, 1000)}}))
		}
		require.NoError(t, s.removeEntries(deleted[0], deleted[1]))
		require.NoError(t, s.database.Close())
		require.NoError(t, s.openDatabase(path), "entries %v are deleted", deleted)
		require.NoError(t, s.database.Close())
	}
}
