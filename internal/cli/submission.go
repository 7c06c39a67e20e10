package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fathom-archive/chunksched/client"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// waitFlags are the flags of every command that can wait for a change.
type waitFlags struct {
	wait    bool
	timeout time.Duration
	// isInspection means that the command submits nothing, so only waiting can fail.
	isInspection bool
}

func (f *waitFlags) bind(command *cobra.Command) {
	command.Flags().BoolVar(&f.wait, "wait", f.wait, "return once the gateways serve the change, and print its snapshot number")
	command.Flags().DurationVar(&f.timeout, "timeout", 0, "fail after this `DURATION`, such as 10m; a submitted change continues (default: no limit)")
}

// changeProducer returns the changes that a command is about.
type changeProducer func(ctx context.Context, progress *progressLine) ([]*pb.Change, error)

// produceChanges calls produce and waits as the flags say, all within the timeout.
func (f *waitFlags) produceChanges(call invocation, produce changeProducer) ([]*pb.Change, error) {
	ctx := call.Context()
	if f.timeout < 0 {
		return nil, fmt.Errorf("--timeout %s is negative", f.timeout)
	} else if f.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, f.timeout)
		defer cancel()
	}
	progress := newProgressLine(call.ErrOrStderr())
	defer progress.erase()
	changes, err := produce(ctx, progress)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("timed out after %s: %w", f.timeout, err)
	}
	if err == nil && !f.isInspection {
		err = checkOutcomes(ctx, call.client, changes)
	}
	if err != nil || !f.wait {
		return changes, err
	}
	for index, change := range changes {
		var position string
		if len(changes) > 1 {
			position = fmt.Sprintf("%d of %d changes served; ", index, len(changes))
		}
		changes[index], err = call.client.Wait(ctx, change.Id, func(current *pb.Change) {
			progress.update("%swaiting for change %d: %s", position, current.Id, client.DescribeProgress(current))
		})
		if err != nil {
			return nil, fmt.Errorf("%s%w", position, err)
		}
		// Only the answer to the submission has this count.
		changes[index].KeptUrlCount = change.KeptUrlCount
	}
	return changes, nil
}

// checkOutcomes fails if a repeated idempotency key returned a change that never became visible, or that shares chunks with one.
func checkOutcomes(ctx context.Context, cluster *client.Client, changes []*pb.Change) error {
	isListed := map[uint64]bool{}
	for unchecked := slices.Clone(changes); len(unchecked) > 0; unchecked = unchecked[1:] {
		if err := client.CheckOutcome(unchecked[0]); err != nil && unchecked[0].GetWriter() != "" {
			return fmt.Errorf("%w; 'dataset writers' shows how its writer continues", err)
		} else if err != nil {
			return fmt.Errorf("%w; to submit it again, use a new --idempotency-key", err)
		}
		for _, id := range unchecked[0].GetSharedChanges() {
			if isListed[id] {
				continue
			}
			shared, err := cluster.GetChange(ctx, id)
			if err != nil {
				return err
			}
			unchecked, isListed[id] = append(unchecked, shared), true
		}
	}
	return nil
}

// submitFlags are the flags of every command that submits a change.
type submitFlags struct {
	waitFlags
	options          client.ChangeOptions
	expectedVersions []string
	replacedRanges   []string
}

func (f *submitFlags) bind(command *cobra.Command) {
	f.waitFlags.bind(command)
	bindChangeOptions(addClusterIDFlag(command), &f.options, "0, which permits only keys that were never written")
	command.Flags().StringSliceVar(&f.expectedVersions, "expect", nil, "refuse the change unless it removes exactly this visible `VERSION`, whose keys then need no base; repeatable; 0 for none")
}

// bindChangeOptions binds the flags that a revert has too.
func bindChangeOptions(command *cobra.Command, options *client.ChangeOptions, defaultBase string) {
	flags := command.Flags()
	flags.Uint64Var(&options.BasedOn, "based-on", 0, "exit with status 3 if the change would alter keys that were decided after this `SNAPSHOT`, from which its input was read (default: "+defaultBase+")")
	flags.Var(idListValue{&options.After}, "after", "also permit the keys that change `ID` decided last, to build on a change whose result the job knows; repeatable")
	flags.BoolVar(&options.Force, "force", false, "use the current snapshot as the default base, which overwrites changes that the job has not seen")
	flags.Uint64Var(&options.Supersede, "supersede", 0, "cancel the pending change `ID` in the same commit")
	flags.StringVar(&options.IdempotencyKey, "idempotency-key", "", "a repeated submission with this `KEY` returns the first change")
	flags.BoolVar(&options.DryRun, "dry-run", false, "validate and describe the change without submitting it")
}

// idListValue is a repeatable flag of IDs, which may also be separated by commas.
type idListValue struct{ ids *[]uint64 }

func (v idListValue) Set(text string) error {
	ids, err := parseEach(strings.Split(text, ","), parseID)
	*v.ids = append(*v.ids, ids...)
	return err
}

func (v idListValue) String() string { return strings.Trim(fmt.Sprint(*v.ids), "[]") }

func (idListValue) Type() string { return "stringSlice" }

// bindWithAdditions also binds the flags that only a change with additions has.
func (f *submitFlags) bindWithAdditions(command *cobra.Command) {
	f.bind(command)
	command.Flags().StringSliceVar(&f.replacedRanges, "replace", nil, "also remove every chunk inside `START:END`; repeatable")
	command.Flags().BoolVar(&f.options.AllowEmpty, "allow-empty", false, "permit a chunk without bytes or rows")
	command.Flags().BoolVar(&f.options.AllowSchemaChange, "allow-schema-change", false, "permit a Parquet chunk with other columns or types than the chunks around it")
	command.Flags().BoolVar(&f.options.AllowShrink, "allow-shrink", false, "permit a replacement under half the former size, or a manifest that omits replaced keys")
	addParsedFlag(command.Flags(), &f.options.Priority, parsePriority, "priority", "normal", "`PRIORITY`: normal, or bulk for a backfill that yields to other changes")
}

func parsePriority(text string) (pb.ChangePriority, error) {
	switch strings.ToLower(text) {
	case "normal":
		return pb.ChangePriority_CHANGE_PRIORITY_UNSPECIFIED, nil
	case "bulk":
		return pb.ChangePriority_CHANGE_PRIORITY_BULK, nil
	}
	return 0, errors.New("expected normal or bulk")
}

// submitChanges completes f.options, and then acts like produceChanges.
func (f *submitFlags) submitChanges(call invocation, submit changeProducer) (changes []*pb.Change, err error) {
	if f.options.ExpectedVersions, err = parseEach(f.expectedVersions, parseID); err != nil {
		return nil, fmt.Errorf("--expect: %w", err)
	}
	if f.options.Replace, err = parseEach(f.replacedRanges, parseRange); err != nil {
		return nil, fmt.Errorf("--replace: %w", err)
	}
	f.wait = f.wait && !f.options.DryRun
	return f.produceChanges(call, func(ctx context.Context, progress *progressLine) ([]*pb.Change, error) {
		// The base precedes the input, which a pipe may supply much later.
		if f.options.Force && f.options.BasedOn == 0 {
			if f.options.BasedOn, err = call.client.GetSnapshot(ctx); err != nil {
				return nil, err
			}
		}
		return submit(ctx, progress)
	})
}

// submitOneChange is submitChanges for a single change, which it prints.
func (f *submitFlags) submitOneChange(call invocation, submit func(context.Context, *progressLine) (*pb.Change, error)) error {
	changes, err := f.submitChanges(call, func(ctx context.Context, progress *progressLine) ([]*pb.Change, error) {
		change, err := submit(ctx, progress)
		return []*pb.Change{change}, err
	})
	if err != nil {
		return err
	}
	return printChange(call, changes[0])
}
