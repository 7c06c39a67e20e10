package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

func TestConversionOfATableCannotLoseMostRows(t *testing.T) {
	t.Parallel()
	encodeTable := func(name string, rowCount int) string {
		if strings.HasSuffix(name, ".jsonl") {
			return buildPaddedRows(rowCount, 1000)
		}
		return encodeKeys(t, 0, int64(rowCount), true, 0)
	}
	for _, names := range [][2]string{{"a.logs.jsonl", "a.logs.parquet"}, {"a.logs.parquet", "a.logs.jsonl"}} {
		t.Run(names[1], func(t *testing.T) {
			c := startImportCluster(t)
			writeTables := func(name string, rowCount int) {
				var packed strings.Builder
				files := map[string]string{"blocks.parquet": encodeKeys(t, 0, 100, true, 0), name: encodeTable(name, rowCount)}
				require.NoError(t, format.PackTables(&packed, formattest.BuildDirectory(files)))
				c.writeManifest(fmt.Sprintf("%s-%d.zip", name, rowCount), 0, 100, packed.String())
			}
			writeTables(names[0], 100)
			c.runCommand(forcedImport)
			for _, rowCount := range []int{0, 49} {
				writeTables(names[1], rowCount)
				for _, flag := range []string{"--dry-run", "--wait"} {
					assert.Contains(t, c.runFailingCommand("chunk import events manifest.jsonl --force --allow-schema-change %s", flag),
						fmt.Sprintf(`table "a.logs": only %d rows would replace all 100 rows`, rowCount))
				}
			}
			writeTables(names[1], 50)
			c.runCommand(forcedImport + " --allow-schema-change")
		})
	}
}

func TestPutOfAConversionCannotLoseMostRows(t *testing.T) {
	w := newWorkspace(t)
	w.startWithRows(1, 1, "cycle=100ms")
	for dataset, directory := range map[string]string{"chunks": "", "tables": "input/"} {
		w.runCommand("dataset create %s --replicas 1", dataset)
		// writeInput returns the arguments of its put.
		writeInput := func(extension, content string) string {
			require.NoError(t, os.RemoveAll(w.getPath("input")))
			w.writeFile(directory+"logs."+extension, content)
			if directory == "" {
				return fmt.Sprintf("%s logs.%s --format %[2]s --range 0:100 --force --allow-schema-change", dataset, extension)
			}
			return dataset + " input --range 0:100 --force --allow-schema-change"
		}
		requireRefusal := func(arguments string) {
			for _, flag := range []string{"--dry-run", "--wait"} {
				assert.Contains(t, w.runFailingCommand("chunk put %s %s", arguments, flag), "only 49 rows would replace all 100 rows", arguments)
			}
		}
		w.runCommand("chunk put %s --wait", writeInput("parquet", encodeKeys(t, 0, 100, false, 0)))
		requireRefusal(writeInput("jsonl", buildPaddedRows(49, 10e3)))
		w.runCommand("chunk put %s --wait", writeInput("jsonl", buildPaddedRows(100, 0)))
		requireRefusal(writeInput("parquet", encodeKeys(t, 0, 49, true, 0)))
		w.runCommand("chunk put %s --wait", writeInput("parquet", encodeKeys(t, 0, 100, true, 0)))
	}
}

func TestImportOfAConvertedChunkCannotLoseMostRows(t *testing.T) {
	c := startImportCluster(t)
	c.writeManifest("whole.parquet", 0, 100, encodeKeys(t, 0, 100, true, 0))
	c.runCommand(forcedImport)
	c.writeManifest("truncated.jsonl", 0, 100, buildPaddedRows(49, 10e3))
	assert.Contains(t, c.runFailingCommand("%s --format jsonl --allow-schema-change", forcedImport), "only 49 rows would replace all 100 rows")
	c.writeManifest("whole.jsonl", 0, 100, buildPaddedRows(100, 0))
	c.runCommand("%s --format jsonl --allow-schema-change", forcedImport)
	c.writeManifest("truncated.parquet", 0, 100, encodeKeys(t, 0, 49, true, 0))
	assert.Contains(t, c.runFailingCommand("%s --format parquet", forcedImport), "only 49 rows would replace all 100 rows")
}

func TestDistantChunkIsNoSchemaReferenceBesideAnAdjoiningOne(t *testing.T) {
	w := newWorkspace(t)
	w.startWithRows(1, 1, "cycle=100ms")
	w.runCommand("dataset create amounts --replicas 1")
	writeFloat := func(key int64) string {
		w.writeFile("float.parquet", encodeValue(t, key, 0.4))
		return fmt.Sprintf("chunk put amounts float.parquet --range %d:%d --force --wait", key, key+1)
	}
	w.writeFile("integer.parquet", encodeValue(t, 0, int64(1)))
	w.runCommand("chunk put amounts integer.parquet --range 0:1 --wait")
	for _, key := range []int64{-9000, 9000} {
		w.runCommand("%s --allow-schema-change", writeFloat(key))
	}
	for _, key := range []int64{-1, 1} {
		assert.Contains(t, w.runFailingCommand("%s", writeFloat(key)), changedColumnMessage)
	}
	// A chunk that adjoins none may have the schema of either side.
	w.runCommand("%s", writeFloat(5))
	w.runCommand("%s", writeFloat(6))
}

func TestImportFillsAGapBetweenTwoSchemas(t *testing.T) {
	c := startImportCluster(t)
	c.writeManifest("first", 0, 1, encodeValue(t, 0, int64(1)))
	c.runCommand(forcedImport)
	c.writeManifest("last", 4, 5, encodeValue(t, 4, 0.4))
	c.runCommand(forcedImport + " --allow-schema-change")
	list := "start,end,url\n"
	for key := int64(1); key < 4; key++ {
		c.writeFile(fmt.Sprintf("objects/%d", key), encodeValue(t, key, int64(1)))
		list += fmt.Sprintf("%d,%d,%s/%[1]d\n", key, key+1, c.originURL)
	}
	c.writeFile("list.csv", list)
	c.writeFile("manifest.jsonl", c.runCommand("chunk manifest list.csv"))
	c.runCommand("chunk import events manifest.jsonl --dry-run")
	c.runCommand(forcedImport)
}

func TestDryRunComparesTheFilesOfAFirstImport(t *testing.T) {
	// The last file is alone in the second request of the dry run.
	const fileCount = 65
	c := startImportCluster(t)
	for _, floatKey := range []int64{1, fileCount - 1, -1} {
		list := "start,end,url\n"
		for key := range int64(fileCount) {
			name, content := fmt.Sprintf("%d-%d.parquet", floatKey, key), encodeValue(t, key, int64(1))
			if key == floatKey {
				content = encodeValue(t, key, 0.4)
			}
			c.writeFile("objects/"+name, content)
			list += fmt.Sprintf("%d,%d,%s/%s\n", key, key+1, c.originURL, name)
		}
		c.writeFile("list.csv", list)
		c.writeFile("manifest.jsonl", c.runCommand("chunk manifest list.csv"))
		const dryRun = "chunk import events manifest.jsonl --dry-run"
		if floatKey < 0 {
			c.runCommand(dryRun)
		} else {
			assert.Contains(t, c.runFailingCommand(dryRun), changedColumnMessage)
			c.runCommand(dryRun + " --allow-schema-change")
		}
	}
}
