package usage

import (
	"iter"
	"slices"
	"strings"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Ledger holds an account for each operator and worker. Accounts are replaced rather than modified.
type Ledger struct {
	accounts *btree.BTreeG[*pb.UsageAccount]
}

// NewLedger returns an empty ledger.
func NewLedger() Ledger {
	isLess := func(a, b *pb.UsageAccount) bool {
		return a.GetOperator() < b.GetOperator() || a.GetOperator() == b.GetOperator() && a.GetWorker() < b.GetWorker()
	}
	return Ledger{btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})}
}

// Copy takes constant time. It needs exclusive access, and the copy is then independent.
func (l Ledger) Copy() Ledger { return Ledger{l.accounts.Copy()} }

// Accounts iterates in the order of the operators, and then of the workers.
func (l Ledger) Accounts() iter.Seq[*pb.UsageAccount] { return l.accounts.Scan }

// FindAccount returns nil if there is none.
func (l Ledger) FindAccount(operator, worker string) *pb.UsageAccount {
	account, _ := l.accounts.Get(&pb.UsageAccount{Operator: operator, Worker: worker})
	return account
}

// LoadAccount takes ownership of an account of a checkpoint.
func (l Ledger) LoadAccount(account *pb.UsageAccount) { l.accounts.Set(account) }

// AddAccount adds the periods of added to the account with its names.
func (l Ledger) AddAccount(added *pb.UsageAccount, resolution Resolution) {
	previous, _ := l.accounts.Get(added)
	l.accounts.Set(&pb.UsageAccount{
		Operator: added.GetOperator(), Worker: added.GetWorker(), MountPointHash: added.GetMountPointHash(),
		Periods: resolution.mergePeriods(previous.GetPeriods(), added.GetPeriods()),
	})
}

// EvictAccounts acts above maxCount, and leaves nine tenths of it. The workers in the older half of the
// accounts go first, and their operators keep their usage. Only then do the oldest accounts go altogether.
func (l Ledger) EvictAccounts(maxCount int, resolution Resolution) {
	if l.accounts.Len() <= maxCount {
		return
	}
	targetCount := maxCount - maxCount/10
	for _, account := range l.listByLastActivity()[:l.accounts.Len()/2] {
		if l.accounts.Len() > targetCount && account.GetWorker() != "" {
			l.accounts.Delete(account)
			l.AddAccount(&pb.UsageAccount{Operator: account.GetOperator(), Periods: account.GetPeriods()}, resolution)
		}
	}
	if excess := l.accounts.Len() - targetCount; excess > 0 {
		for _, account := range l.listByLastActivity()[:excess] {
			l.accounts.Delete(account)
		}
	}
}

func (l Ledger) listByLastActivity() []*pb.UsageAccount {
	accounts := l.accounts.Items()
	keys := make([]uint64, len(accounts))
	for index, account := range accounts {
		keys[index] = uint64(sumPeriods(account.GetPeriods(), 0).Start/secondsPerHour)<<32 | uint64(index)
	}
	slices.Sort(keys)
	sorted := make([]*pb.UsageAccount, len(accounts))
	for index, key := range keys {
		sorted[index] = accounts[uint32(key)]
	}
	return sorted
}

// maxPageBytes is below the message limit.
const maxPageBytes = 3 << 20

// BuildPage answers a request at a time in Unix milliseconds. It omits entries without usage.
func (l Ledger) BuildPage(request *pb.GetUsageRequest, nowMilliseconds int64) *pb.GetUsageResponse {
	page, pageBytes, start := &pb.GetUsageResponse{EndUnixMilliseconds: nowMilliseconds}, 0, int64(0)
	if since := request.GetSinceMilliseconds(); since > 0 {
		start = GetResolution(nowMilliseconds / 1000).GetPeriodStart((nowMilliseconds - since) / 1000)
	}
	page.StartUnixMilliseconds = start * 1000
	operator, worker, _ := strings.Cut(request.GetCursor(), "/")
	var entry *pb.UsageEntry
	l.accounts.Ascend(&pb.UsageAccount{Operator: operator, Worker: worker}, func(account *pb.UsageAccount) bool {
		sum := sumPeriods(account.GetPeriods(), start)
		if sum == (Period{Start: sum.Start}) {
			return true
		}
		if entry == nil || !request.GetByOperator() || entry.GetOperator() != account.GetOperator() {
			if pageBytes += proto.Size(entry) + 3; pageBytes > maxPageBytes {
				page.NextCursor = account.GetOperator() + "/" + account.GetWorker()
				return false
			}
			entry = &pb.UsageEntry{Operator: account.GetOperator()}
			page.Entries = append(page.Entries, entry)
		}
		if !request.GetByOperator() {
			entry.Worker = account.GetWorker()
		}
		entry.StoredByteHours += float64(sum.StoredByteHours)
		entry.UptimeSeconds += float64(sum.UptimeSeconds)
		entry.ServedBytes += float64(sum.ServedBytes)
		return true
	})
	return page
}
