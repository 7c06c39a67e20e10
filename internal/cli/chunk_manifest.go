package cli

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	"github.com/fathom-archive/chunksched/internal/cli/manifest"
	"github.com/fathom-archive/chunksched/internal/origin"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// An import of over maxDescribedCount objects keeps the fleet busy without parts, whose hashes
// would make its manifest 20 times as large.
const maxDescribedCount = 256

// shard selects every count-th record, from index on.
type shard struct{ index, count int }

func parseShard(text string) (shard, error) {
	numberText, countText, _ := strings.Cut(text, "/")
	number, numberErr := strconv.Atoi(numberText)
	count, countErr := strconv.Atoi(countText)
	if numberErr != nil || countErr != nil || number < 1 || number > count {
		return shard{}, fmt.Errorf("invalid shard %q: expected I/N with I from 1 to N, such as 2/8", text)
	}
	return shard{number - 1, count}, nil
}

func newChunkManifestCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "manifest LIST",
		Short: "Hash objects in parallel, and print a complete manifest",
		Long: `Read and validate the objects in LIST (- for standard input), and print a manifest for
"chunk import" with their size, sha256, blake3, format and parts. LIST is a CSV or JSON
Lines file with the fields start, end and url. Any other field of a manifest must match the
object. The command needs no cluster, and the outputs of all shards can be concatenated.

An invalid object is reported and left out, and the exit status is then 1.
Do not edit a record that has parts. The objects of a cluster's file origin need --local.`,
		Example: `  chunksched chunk manifest objects.csv --shard 2/8 > manifest-2.jsonl
  chunksched chunk manifest objects.csv --local s3://archive/blocks=/srv/blocks > manifest.jsonl
  chunksched chunk manifest objects.csv --resume manifest.jsonl >> manifest.jsonl`,
		Args: requireArguments("LIST"),
	}
	completer, flags := &manifest.Completer{Client: origin.NewClient(nil, "chunksched")}, command.Flags()
	var selected shard
	addParsedFlag(flags, &selected, parseShard, "shard", "1/1", "read only the share `I/N` of the objects")
	jobCount := flags.Int("jobs", 2*runtime.GOMAXPROCS(0), "`COUNT` of objects that are read at once")
	resumePath := flags.String("resume", "", "skip the objects that `MANIFEST`, an earlier output, already has")
	flags.StringVar(&completer.KeyField, "key-field", "key", "`NAME` of the dataset's key field")
	addParsedFlag(flags, &completer.PartSize, units.ParseSize, "part-size", fmt.Sprint(parts.DefaultSize, "B"),
		fmt.Sprintf("largest `SIZE` of a part: a worker's budget for one cycle; 0, the default above %d objects, describes none", maxDescribedCount))
	localCopies := flags.StringArray("local", nil, "read the objects below a URL from a directory, as `URL=DIRECTORY`; repeatable")
	addS3Flags(flags, &completer.S3)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *jobCount < 1 {
			return fmt.Errorf("invalid --jobs %d: expected at least 1", *jobCount)
		}
		completer.LocalDirectories = map[string]string{}
		for _, text := range *localCopies {
			separator := strings.LastIndex(text, "=")
			if separator < 0 {
				return fmt.Errorf("invalid --local %q: expected URL=DIRECTORY", text)
			}
			completer.LocalDirectories[text[:separator]] = text[separator+1:]
		}
		listed, err := readUntilCancelled(command.Context(), arguments[0], func(path string) ([]*pb.ChunkSpec, error) {
			return readManifest(path, command.InOrStdin(), manifest.ReadList)
		})
		if err != nil {
			return err
		}
		if len(listed) > maxDescribedCount && !flags.Changed("part-size") {
			completer.PartSize = 0
		}
		remaining, err := selectRecords(listed, selected, *resumePath)
		if err != nil {
			return err
		}
		return printCompleteRecords(command, completer, remaining, *jobCount)
	}
	return command
}

// selectRecords returns those of the shard that the manifest at resumePath, if any, lacks.
func selectRecords(listed []*pb.ChunkSpec, selected shard, resumePath string) (remaining []*pb.ChunkSpec, _ error) {
	finishedByStart := map[int64]*pb.ChunkSpec{}
	if info, err := os.Stat(resumePath); resumePath != "" && (err != nil || info.Size() > 0) {
		finished, err := readManifest(resumePath, strings.NewReader(""), manifest.Read)
		if err != nil {
			return nil, fmt.Errorf("--resume: %w; delete a line that an interrupted run has left incomplete", err)
		}
		for _, chunk := range finished {
			finishedByStart[chunk.Start] = chunk
		}
	}
	for index, chunk := range listed {
		finished := finishedByStart[chunk.Start]
		isFinished := finished != nil && manifest.IsComplete(finished) && manifest.IsCompletionOf(finished, chunk)
		if index%selected.count == selected.index && !isFinished {
			remaining = append(remaining, chunk)
		}
	}
	return remaining, nil
}

func printCompleteRecords(command *cobra.Command, completer *manifest.Completer, listed []*pb.ChunkSpec, jobCount int) error {
	group, ctx := errgroup.WithContext(command.Context())
	group.SetLimit(jobCount)
	var mutex sync.Mutex
	failureCount := 0
	for _, record := range listed {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			chunk, err := completer.CompleteRecord(ctx, record)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err == nil:
				return manifest.WriteRecord(command.OutOrStdout(), chunk)
			case ctx.Err() == nil:
				failureCount++
				fmt.Fprintf(command.ErrOrStderr(), "chunk %d:%d at %.200q: %v\n", record.Start, record.End, record.Url, err)
			}
			return context.Cause(ctx)
		})
	}
	if err := group.Wait(); err != nil || failureCount == 0 {
		return err
	}
	return fmt.Errorf("the manifest is incomplete: %d of %d objects failed; correct them, and repeat the command with --resume", failureCount, len(listed))
}

func addS3Flags(flags *pflag.FlagSet, config *origin.S3Config) {
	flags.StringVar(&config.Endpoint, "s3-endpoint", "", "`URL` of an S3-compatible service (default: AWS_ENDPOINT_URL, or Amazon S3)")
	flags.StringVar(&config.Region, "s3-region", "", "`REGION` of the bucket (default: AWS_REGION, or us-east-1)")
	flags.BoolVar(&config.UseInstanceRole, "s3-instance-role", false, "take the S3 credentials from the instance metadata service")
}
