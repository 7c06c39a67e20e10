package catalog

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A script has one statement for each semicolon or line:
//
//	JOB = ARGUMENT... [-> OUTCOME]   begins a job and, with an outcome, submits it
//	JOB -> OUTCOME                   submits the job's unaltered request
//	publish|decide|fail|cancel JOB
//	recover | recreate | corrupt
//	shows CHUNK...
//
// An argument is a chunk (A@0:10, or A-moved@0:10 for the same bytes at another URL), a replaced range (-0:10),
// based (on the current snapshot), force, skip, after=JOB, expect=JOB, expect=0, revert=JOB or supersede=JOB.
// The outcome visible also publishes the change.
var orderScripts = map[string]string{
	"correction needs a base": `a = A@0:10 -> visible; b = B@0:10 -> decided; c = B@0:10 based -> visible; shows B@0:10`,
	"deletion needs a base":   `a = A@0:10 -> visible; d = -0:10 -> decided; e = -0:10 based -> visible; shows`,
	"two edits of one chunk": `a = A@0:10 -> visible; b = B@0:10 based; c = C@0:10 based
		b -> visible; c -> decided; shows B@0:10`,
	"edits of other chunks do not conflict": `a = A@0:10 B@10:20 -> visible; c = C@0:10 based; d = D@10:20 based
		c -> visible; d -> visible; shows C@0:10 D@10:20`,
	"rerun of an append": `a = A@0:10 -> visible; a -> unchanged; b = B@0:10 based -> visible
		a -> decided; other = C@0:10 -> decided; shows B@0:10`,
	"rerun of an append stamps nothing": `a = A@0:10 -> visible; b = B@0:10 based; a -> unchanged; b -> visible`,
	"append after a deletion": `a = A@0:10 expect=0 -> visible; d = -0:10 based -> visible
		a -> decided; other = B@5:15 -> decided; d -> unchanged; next = C@10:20 -> visible; shows C@10:20`,
	"rerun of a deletion": `a = A@0:10 -> visible; d = -0:20 based -> visible; b = B@10:20 based -> visible
		d -> decided; shows B@10:20`,
	"job that began while a change was pending": `a = A@0:10 -> pending; b = B@0:10 based; publish a; b -> decided`,
	"pending change locks its keys": `a = A@0:10 -> visible; b = B@0:10 based -> pending; c = C@0:10 based -> locked
		same = A@0:10 based -> locked; d = -0:10 based -> locked; b -> joined; shows A@0:10`,
	"identical request shares a failure": `a = A@0:10 -> pending; twin = A@0:10 -> joined; fail a; twin -> visible`,
	"replaced gaps are locked and stamped": `r = A@0:10 -0:30 based -> pending; late = B@20:30 -> locked
		publish r; late -> decided; r -> unchanged; next = C@30:40 -> visible`,
	"deletion of an empty range": `a = A@0:10; d = -0:10 based -> unchanged; a -> decided; shows`,
	"confirmation outdates earlier jobs": `a = A@0:10 -> visible; b = B@0:10 based; d = -0:10 based
		same = A@0:10 based -> unchanged; b -> decided; d -> decided`,
	"cancelled append":      `a = A@0:10 -> pending; cancel a; a -> decided; again = A@0:10 based -> visible`,
	"cancelled correction":  `a = A@0:10 -> visible; b = B@0:10 based -> pending; cancel b; b -> decided; shows A@0:10`,
	"cancelled deletion":    `a = A@0:10 -> visible; d = -0:10 based -> pending; cancel d; d -> decided; shows A@0:10`,
	"cancelled expectation": `a = A@0:10 -> visible; b = B@0:10 expect=a -> pending; cancel b; b -> decided`,
	"failed change can be retried": `a = A@0:10 -> visible; b = B@0:10 based -> pending; fail b; b -> pending; fail b
		c = C@0:10 based -> visible; b -> decided; shows C@0:10`,
	"failed append does not refill a deleted range": `a = A@0:10 -> pending; fail a; d = -0:10 based -> unchanged; a -> decided`,
	"failed deletion prevents nothing":              `a = A@0:10 -> visible; d = -0:20 based -> pending; fail d; b = B@10:20 -> visible`,
	"job that deletes and then adds": `a = A@0:10 -> visible; d = -0:10 based -> visible; b = B@0:5 based -> pending; fail b
		d -> unchanged; b -> visible; d -> decided; shows B@0:5`,
	"rerun after a revert": `a = A@0:10 -> visible; b = B@0:10 based -> visible; r = revert=b -> visible
		b -> decided; r -> unchanged; a -> unchanged; shows A@0:10`,
	"reverts, newest first": `a = A@0:10 -> visible; b = B@0:10 based -> visible; c = C@0:10 based -> visible
		rb = revert=b -> decided; rc = revert=c -> visible; rb -> decided; based = revert=b based -> visible; shows A@0:10`,
	"revert after changes that end at the same bytes": `a = A@0:10 -> visible; b = B@0:10 based -> visible
		c = C@0:10 based -> visible; back = B@0:10 based -> visible; r = revert=b -> decided`,
	"revert keeps a later deletion of an empty range": `a = A@0:10 -> visible; d = -0:10 based -> visible
		wider = -0:20 based -> unchanged; r = revert=d -> decided; shows`,
	"revert of a repartition": `a = A@0:10 B@10:20 -> visible; c = C@0:20 -0:20 based -> visible
		r = revert=c -> visible; shows A@0:10 B@10:20`,
	"revert skips changed chunks": `a = A@0:10 B@10:20 -> visible; c = C@0:10 D@10:20 based -> visible; e = E@0:10 based -> visible
		r = revert=c -> decided; s = revert=c skip -> visible; shows E@0:10 B@10:20`,
	"revert of which nothing remains": `a = A@0:10 -> visible; b = B@0:10 based -> visible; r = revert=a skip -> decided`,
	"append into a repartitioned range": `a = A@0:10 -> visible; b = B@0:20 -0:20 based -> visible; a -> decided
		based = A@0:10 based -> refused`,
	"expected versions": `a = A@0:10 -> visible; b = B@0:10 expect=a -> visible; b -> unchanged
		c = C@0:10 expect=a -> unexpected; d = C@0:10 expect=0 -> unexpected; shows B@0:10`,
	"pending version cannot be expected": `a = A@0:10 -> pending; b = B@0:10 expect=a -> locked; fail a; b -> unexpected`,
	"force sets no base":                 `a = A@0:10 force -> visible; b = B@0:10 force -> decided; d = -0:10 force -> decided; shows A@0:10`,
	"move needs a base": `a = A@0:10 -> visible; plain = A-moved@0:10 -> unchanged; shows A@0:10
		m = A-moved@0:10 based -> visible; a -> unchanged; shows A-moved@0:10`,
	"rerun of a move keeps a later one": `a = A@0:10 -> visible; m = A-first@0:10 based -> pending; fail m
		n = A-second@0:10 based -> visible; m -> decided; shows A-second@0:10`,
	"repair needs no base, and stamps nothing": `a = A@0:10 expect=0 -> visible; b = B@0:10 based; corrupt
		a -> visible; old = C@0:10 -> decided; b -> visible`,
	"cancelled repair stamps nothing": `a = A@0:10 -> visible; b = B@0:10 based; corrupt; a -> pending; cancel a; b -> visible`,
	"identical chunk with a newer stamp keeps it": `a = A@0:10 B@10:20 -> visible; job = C@0:10 D@10:20 based
		c = C@0:10 based -> visible; e = E@0:10 based; job -> visible; e -> visible; shows E@0:10 D@10:20`,
	"joined request adds its stamps": `a = A@0:10 -> visible; grown = A@0:10 B@10:20 -> pending; c = C@0:10 based
		twin = A@0:10 B@10:20 based -> joined; publish grown; c -> decided`,
	"supersede": `a = A@0:10 B@10:20 -> pending; c = C@0:10 supersede=a -> pending; c -> joined; publish c
		c -> unchanged; a -> decided; rest = B@10:20 -> decided; shows C@0:10`,
	"cancellation by a change that then fails stands": `a = A@0:10 -> pending; c = C@0:10 supersede=a -> pending; fail c
		a -> decided; c -> decided; again = C@0:10 based -> visible`,
	"supersede still needs a base": `a = A@0:10 -> visible; b = B@0:10 based -> pending; c = C@0:10 supersede=b -> decided
		publish b; shows B@0:10`,
	"supersede of a change that became visible": `a = A@0:10 -> pending; c = C@0:10 based supersede=a; decide a; c -> locked
		publish a; c -> decided`,
	"supersede of one of two changes":  `a = A@0:10 -> pending; b = B@10:20 -> pending; c = C@0:20 supersede=a -> locked; publish a`,
	"supersede of an unrelated change": `a = A@0:10 -> pending; b = B@10:20 supersede=a -> refused; publish a`,
	"growing manifest": `a = A@0:10 B@10:20 -> visible; c = C@0:10 based -> visible; grown = A@0:10 B@10:20 D@20:30 -> decided
		skipping = A@0:10 B@10:20 D@20:30 skip -> pending; skipping -> joined
		longer = A@0:10 B@10:20 D@20:30 E@30:40 skip -> visible; publish skipping; shows C@0:10 B@10:20 D@20:30 E@30:40`,
	"recreated dataset": `a = A@0:10 -> visible; b = B@0:10 based -> visible; recreate
		b -> invalid; r = revert=b -> refused; a -> visible; b -> invalid; shows A@0:10`,
	"recovery publishes a decided change": `a = A@0:10 -> visible; b = B@0:10 based -> pending; decide b; c = C@0:10 based
		d = D@10:20 based -> pending; e = E@20:30 based; recover; shows B@0:10
		c -> decided; b -> unchanged; d -> joined; e -> visible`,
	"recovery keeps a cancellation and a deletion": `a = A@0:10 -> visible; d = -0:10 based -> visible
		b = B@10:20 -> pending; cancel b; recover; a -> decided; b -> decided; shows`,
	"correction that failed in an outage follows the rerun of its predecessor": `a = A@0:10 -> visible; b = B@0:10 based
		recover; a -> unchanged; b -> visible; a -> decided; shows B@0:10`,
	"wholly skipped import leaves no trace": `a = A@0:10 skip -> visible; b = B@0:10 based -> visible; c = C@0:10 based
		a -> unchanged; recover; a -> unchanged; c -> visible`,
	"of two failed jobs, the first rerun wins": `a = A@0:10 -> pending; fail a; b = B@0:10 based -> pending; fail b
		a -> visible; b -> decided; seen = B@0:10 based -> visible`,
	"changed manifest skips a failed chunk whose range was restored": `a = A@0:10 -> visible; b = B@0:10 based -> visible
		c = C@0:10 based -> pending; changed = C@0:10 D@10:20 based skip; fail c; back = A@0:10 based -> visible
		changed -> visible; shows A@0:10 D@10:20`,
}

func TestOrderOfCommands(t *testing.T) {
	t.Parallel()
	for name, text := range orderScripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script{newFixture(t), map[string]*pb.ChangeRequest{}, map[string]*pb.Change{}}.runStatements(text)
		})
	}
}

type script struct {
	*fixture
	requests map[string]*pb.ChangeRequest
	// changes has the last pending change of each job.
	changes map[string]*pb.Change
}

func (s script) runStatements(text string) {
	for statement := range strings.FieldsFuncSeq(text, func(character rune) bool { return character == ';' || character == '\n' }) {
		s.runStatement(statement)
		s.Catalog = s.copyCatalog()
	}
}

func (s script) runStatement(statement string) {
	command, expected, isSubmission := strings.Cut(statement, " -> ")
	words := strings.Fields(command)
	job := s.changes[words[len(words)-1]]
	switch words[0] {
	case "publish":
		require.Equal(s.t, pb.ChangeState_CHANGE_STATE_VISIBLE, s.completeChange(job.GetId()).GetState(), statement)
	case "decide":
		s.mustApply(NewDecideEffect(job.GetId()))
	case "fail":
		s.mustApply(NewFailEffect(job.GetId(), "the origin is down"))
	case "cancel":
		s.mustApply(NewCancelEffect(job.GetId(), "admin"))
	case "recover":
		s.beginEpoch(0)
	case "recreate":
		s.deleteDataset()
		s.createDataset(&pb.Dataset{Name: datasetName})
	case "corrupt":
		s.mustApply(NewObjectStateEffect(s.LastVersion(), ObjectWrong))
	case "shows":
		require.Equal(s.t, strings.Join(words[1:], " "), s.describeVisible())
	default:
		if len(words) > 1 {
			s.requests[words[0]] = s.parseRequest(words[2:])
		}
		if isSubmission {
			require.Equal(s.t, expected, s.submitJob(words[0], expected == "visible"), statement)
		}
	}
}

func (s script) parseRequest(arguments []string) *pb.ChangeRequest {
	request := newAddition()
	for _, argument := range arguments {
		switch flag, job, _ := strings.Cut(argument, "="); flag {
		case "based":
			request.BasedOn = new(s.number)
		case "force":
			request.Force = true
		case "skip":
			request.SkipConflicts = true
		case "after":
			request.AfterChanges = append(request.AfterChanges, s.changes[job].GetId())
		case "expect":
			request.ExpectedVersions = []uint64{s.changes[job].GetFirstVersion()}
		case "revert":
			request.RevertChange = s.changes[job].GetId()
		case "supersede":
			request.Supersede = s.changes[job].GetId()
		default:
			separator := strings.LastIndexAny(argument, "@-")
			keys := &pb.KeyRange{}
			_, err := fmt.Sscanf(argument[separator+1:], "%d:%d", &keys.Start, &keys.End)
			require.NoError(s.t, err, strconv.Quote(argument))
			if separator == 0 {
				request.Replace = append(request.Replace, keys)
				continue
			}
			chunk := newChunk(argument[:1], keys.GetStart(), keys.GetEnd())
			chunk.Url += argument[1:separator]
			request.Add = append(request.Add, chunk)
		}
	}
	return request
}

func (s script) submitJob(name string, publishes bool) string {
	lastChange := s.LastChange()
	status, err := s.submitRequest(s.requests[name])
	switch {
	case err != nil:
		return [...]string{"refused", "decided", "locked", "unexpected", "invalid"}[EncodeRefusal(err).GetConflict().GetKind()]
	case status.GetUnchanged():
		return "unchanged"
	case status.GetId() <= lastChange:
		return "joined"
	}
	if s.changes[name] = status; !publishes {
		return "pending"
	}
	s.completeChange(status.GetId())
	return "visible"
}
