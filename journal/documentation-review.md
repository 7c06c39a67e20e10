# Review against external documentation

This review, made independently of the implementation, compared the code's assumptions with the documentation of S3, HTTP, Connect and hashicorp/raft.
Each fixed finding has a test that failed before the fix. The S3 findings were reproduced with mock servers, not on Amazon S3.

## Sources

| subject | what was opened |
| --- | --- |
| S3 | Excerpts of the API reference as reproduced in the AWS SDKs: the list of error codes, `CompleteMultipartUpload`, the permissions of `HeadObject`. minio-go v7.4.1: `retry.go`, `completeMultipartUpload` |
| HTTP | Quotations, in other projects, of RFC 9110 sections 14.2 and 14.4, RFC 9112 section 6.3 and RFC 9457 section 4.2.1; not the full texts. Go 1.26: the documentation of `http.Transport` |
| Connect v2.0.2 | `docs/v2-guide.md`, the stream contracts in `connect.go`, and in `connecthttp`: `client_stream.go`, `duplex_http_call.go`, `envelope.go`, streaming `Receive`, the mapping of HTTP errors to codes |
| hashicorp/raft v1.7.2 | The contracts in `fsm.go`; `ApplyLog`, `Snapshot`, `LeaderCh`, `SuggestedMaxDataSize`; `takeSnapshot`, log compaction, `installSnapshot`, `timeoutNow` |

Not compared with a source: the numeric limits of multipart uploads and presigned URLs, and the rules for conditional requests, which `http.ServeContent` evaluates.

## Fixed

| assumption | documentation | effect | fix | test |
| --- | --- | --- | --- | --- |
| A truncated engine answer gives a read error | RFC 9112, 6.3: not if the body is close-delimited | **A partial answer looked complete** if such an engine crashed | The worker answers 502, and requests the identity coding | `TestEngineAnswerNeedsFraming` |
| The same for a gateway's answer in the Go client | The same | **A partial answer looked complete** behind a proxy that removes the framing | The client refuses the answer | `TestQueryRefusesCloseDelimitedAnswer` |
| A pooled connection to the engine is open | `http.Transport` does not repeat a POST | An engine's idle timeout could fail a query | One repetition after a failure on a reused connection. An `Idempotency-Key` entry would repeat a query that breaks its connection once for each idle connection | `TestEngineQueryIsRepeatedOnClosedConnection` |
| Status 400 of an upload is final | `RequestTimeout` has status 400 | A stalled part failed the whole upload; the scheduler also reported the code as final | Both treat it as transient | `TestUploadClassifiesS3Errors`, `TestS3ErrorsThatARetryResolves` |
| An upload's error body can be printed | No guarantee; the worker already prints only two elements | Any signature or token that the document repeats reached the error message | Only code and message are printed | `TestUploadClassifiesS3Errors` |
| Completing an upload takes seconds | It can take several minutes | The client cancelled it after 3, 6 and 12 s, and gave up | 100 attempt timeouts, or 5 minutes, for this call | `TestUploadCompletionOutlastsAttemptTimeout` |
| `NoSuchUpload` means failure | It also follows a completed upload | A retry that raced with the first attempt reported a refusal for a stored object | The object's existence is checked again | `TestCompleteUploadAfterConcurrentCompletion` |
| The list of credential errors is complete | `TokenRefreshRequired` was missing | It counted against the object, which can fail a change | It fetches a new URL | `TestOpenRangeClassifiesResponses` |
| Only a 4xx status of S3 is final | minio-go does not retry 301 | `PermanentRedirect` was retried, and reported as an unavailable cluster | It is a refusal | `TestS3ErrorsThatARetryResolves` |
| `Content-Range` has a size | RFC 9110, 14.4 allows `*` | Every download from such a server failed | Accepted; the SHA-256 still covers the bytes | `TestOpenRangeAcceptsUnknownCompleteLength` |
| S3 credentials last as long as a scheduler | Session tokens expire, and keys are rotated | Downloads retried until the schedulers restarted | minio-go's file and role providers, chosen explicitly: its chain hides errors, and ends at the metadata address. `chunk put` restarts an upload whose URLs expired | `TestRotatedCredentialsFileNeedsNoRestart`, `TestExpiredRoleCredentialsAreRefreshed`, `TestPutReplacesAnObsoleteUpload` |
| A signed checksum keeps a presigned `PUT` from changing its object | SeaweedFS 4.18 does not compare it with the body | The URL could overwrite the object for 24 hours | The signature also covers `If-None-Match: *`, which completion sends too. Not chosen: a shorter expiry leaves a window, and multipart for every size loses the checksum | `TestS3`, on SeaweedFS |
| A broken relay gives the leader a read error | Closing a Connect client stream ends its request cleanly | A truncated `Restore` looked complete; only the gzip checksum refused it | The stream must end with an empty message. Cancelling before the close would race with it | `TestRestoreThatEndsEarlyIsRefused` |
| `resource_exhausted` means that nothing changed | Connect also gives it to a response above the client's limit | A call that took effect was a `RefusalError` | It is `ErrResponseTooLarge` | `TestOversizedResponseIsNoRefusal` |
| Raft ends the snapshot sink | `Persist` must close or cancel it | None in v1.7.2, whose `takeSnapshot` does both | `Persist` does | `TestPersistClosesOrCancelsItsSink` |
| `TimeoutNow` is idempotent | The receiver checks no term | A duplicate deposed the leader that the first had elected | Only a follower of the sender acts on it | `TestRepeatedTimeoutNowStartsNoElection` |

## Found by reading, and left unchanged

- **`HEAD` with `Range` gives 206.** RFC 9110, 14.2 requires a server to ignore `Range` on any method but `GET`. The gateway's documented API lists both together, and the answer's `Content-Range` describes it correctly.
- **The gateway checks a worker's 206 by its length, not by `Content-Range`.** Only a faulty worker could send another range of the same length, and it could send wrong bytes as well.
- **`MaxCommandSize` is 8 MiB, against a suggested 512 KiB.** Submissions and restores are split below the suggested size.

## No defect found

- **Gateway to worker** (`router`, `workerclient`, `socket`, `rawio`): a connection is reused only after a complete body, with empty buffers and no pending cancellation; a resumed answer must have the remaining length;
  a failure after the first byte aborts the response. `TestCancelledQueriesDoNotAffectOthers` mixes cancellations, hedges and broken bodies on one pool, and compares every byte. It passed 30 runs, and 6 under the race detector.
  Both kinds of run matter, because the race detector's build replaces `rawio` by ordinary calls.
- **Problem documents:** the type `about:blank` has the status text as its title.
- **Connect:** each stream has one sender and one receiver, which end before the handler returns. A truncated server stream does not match `io.EOF`, so a backup cannot look complete. The relay rebuilds remote errors, which Connect would otherwise replace by `internal`.
- **Raft:** the state is read again after each `LeaderCh` signal, because signals can be dropped. `Release` works without `Persist`.
