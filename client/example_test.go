package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/client"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This example publishes a chunk, corrects it unless another job has done so
// meanwhile, and reads the correction.
func Example() {
	if err := publishAndRead(os.Getenv("CHUNKSCHED_CONFIG")); err != nil {
		log.Println(err)
	}
	// Output:
	// {"key":1,"text":"hello"}
}

func publishAndRead(configPath string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	cluster, err := client.Open(configPath)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if _, err := cluster.CreateDataset(ctx, &pb.Dataset{Name: "events", Replicas: 1}); err != nil {
		return err
	}

	var currentVersion uint64 // Zero expects that the range is empty.
	for _, rows := range []string{`{"key":1,"text":"helo"}`, `{"key":1,"text":"hello"}`} {
		content := strings.NewReader(rows + "\n")
		change, err := cluster.Put(ctx, "events", client.Object{Start: 0, End: 100, Content: content, Size: content.Size()},
			client.PutOptions{ChangeOptions: client.ChangeOptions{ExpectedVersions: []uint64{currentVersion}}})
		if err != nil {
			return err
		}
		if _, err := cluster.Wait(ctx, change.Id, nil); err != nil {
			return err
		}
		currentVersion = change.FirstVersion
	}

	rows, _, err := cluster.ReadRows(ctx, client.Query{Dataset: "events", From: 0, To: 100})
	fmt.Print(string(rows))
	return err
}
