package main

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"
	gocql "github.com/apache/cassandra-gocql-driver/v2"
)

const (
	// The time of the check is exponential in the concurrent operations of a key, and an operation with an
	// unknown outcome never ends. So few clients share a key, and they soon move on to the next.
	clientsPerKey        = 6
	maxKeyOperationCount = 300
	maxKeyUnknownCount   = 4
	requestInterval      = 5 * time.Millisecond
	errorDelay           = 100 * time.Millisecond
)

type keyHistory struct {
	id           int64
	isCounter    bool
	mutex        sync.Mutex
	operations   []porcupine.Operation
	unknownCount int
	lastValue    atomic.Int64 // The last that a client has seen.
}

type recorder struct {
	session   *gocql.Session
	startTime time.Time
	lastID    atomic.Int64 // Of keys and of values.
	mutex     sync.Mutex
	histories []*keyHistory
}

func getTableName(isCounter bool) string {
	if isCounter {
		return "counters"
	}
	return "registers"
}

// These errors promise that nothing was written.
func isRefusal(err error) bool {
	var requestError gocql.RequestError
	if errors.As(err, &requestError) {
		code := requestError.Code()
		return code == gocql.ErrCodeUnavailable || code == gocql.ErrCodeOverloaded || code == gocql.ErrCodeBootstrapping
	}
	return errors.Is(err, gocql.ErrNoConnections)
}

func (r *recorder) chooseRequest(history *keyHistory) request {
	switch {
	case rand.IntN(4) == 0:
		return request{kind: readRequest}
	case history.isCounter:
		return request{kind: addRequest, value: 1 + rand.Int64N(1000)}
	case rand.IntN(8) == 0:
		return request{kind: swapRequest, expected: history.lastValue.Load()}
	}
	return request{kind: swapRequest, expected: history.lastValue.Load(), value: r.lastID.Add(1)}
}

// Each client of a key keeps to a node of its own. Otherwise all would soon wait for a node that is paused or cut
// off, and no round would overtake the interrupted one.
func (r *recorder) selectHostID(clientIndex int) string {
	var ids []string
	for _, host := range r.session.GetHosts() {
		if host.IsUp() {
			ids = append(ids, host.HostID())
		}
	}
	if len(ids) == 0 {
		return ""
	}
	slices.Sort(ids)
	return ids[clientIndex%len(ids)]
}

// With an empty hostID, the driver selects the node.
func (r *recorder) sendRequest(history *keyHistory, input request, hostID string) (output response, err error) {
	createQuery := func(statement string, values ...any) *gocql.Query {
		return r.session.Query(statement, values...).SetHostID(hostID)
	}
	query := createQuery("UPDATE registers SET value = ? WHERE id = ? IF value = ?", input.value, history.id, input.expected)
	switch {
	case input.kind == readRequest:
		table := getTableName(history.isCounter)
		err = createQuery("SELECT value FROM "+table+" WHERE id = ?", history.id).Consistency(gocql.Serial).Scan(&output.value)
		if errors.Is(err, gocql.ErrNotFound) {
			err = nil
		}
		return output, err
	case input.kind == addRequest:
		return output, createQuery("UPDATE counters SET value = value + ? WHERE id = ?", input.value, history.id).Exec()
	case input.expected == 0:
		query = createQuery("INSERT INTO registers (id, value) VALUES (?, ?) IF NOT EXISTS", history.id, input.value)
	case input.value == 0:
		query = createQuery("DELETE FROM registers WHERE id = ? IF value = ?", history.id, input.expected)
	}
	row := map[string]any{}
	output.isApplied, err = query.MapScanCAS(row)
	output.value, _ = row["value"].(int64)
	return output, err
}

// Returns false if the request has failed.
func (r *recorder) recordRequest(history *keyHistory, input request, hostID string) bool {
	if input.kind == swapRequest && input.expected == 0 && input.value == 0 {
		input = request{kind: readRequest}
	}
	operation := porcupine.Operation{Input: input, Call: int64(time.Since(r.startTime))}
	output, err := r.sendRequest(history, input, hostID)
	operation.Return = int64(time.Since(r.startTime))
	if err != nil && (input.kind == readRequest || isRefusal(err)) {
		return false
	}
	history.mutex.Lock()
	defer history.mutex.Unlock()
	if err != nil {
		output, operation.Return = response{isUnknown: true}, math.MaxInt64
		history.unknownCount++
	} else if output.isApplied {
		history.lastValue.Store(input.value)
	} else {
		history.lastValue.Store(output.value)
	}
	operation.Output = output
	history.operations = append(history.operations, operation)
	return err == nil
}

// Replaces `*current` by a new key when it has enough operations.
func (r *recorder) selectKey(current **keyHistory, isCounter bool) *keyHistory {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if history := *current; history != nil {
		history.mutex.Lock()
		defer history.mutex.Unlock()
		if len(history.operations) < maxKeyOperationCount && history.unknownCount < maxKeyUnknownCount {
			return history
		}
	}
	*current = &keyHistory{id: r.lastID.Add(1), isCounter: isCounter}
	r.histories = append(r.histories, *current)
	return *current
}

// Ends with a read of every key, which shows a write that was lost after the clients had left its key.
func recordHistories(session *gocql.Session, clientCount int, stop <-chan struct{}) []*keyHistory {
	r := recorder{session: session, startTime: time.Now()}
	r.lastID.Store(time.Now().UnixMicro())
	currentKeys := make([]*keyHistory, clientCount)
	var clients sync.WaitGroup
	for index := range clientCount {
		clients.Add(1)
		go func() {
			defer clients.Done()
			group := index / clientsPerKey
			for delay := requestInterval; ; {
				select {
				case <-stop:
					return
				case <-time.After(rand.N(2 * delay)):
				}
				history := r.selectKey(&currentKeys[group], group%2 == 1)
				if delay = requestInterval; !r.recordRequest(history, r.chooseRequest(history), r.selectHostID(index)) {
					delay = errorDelay
				}
			}
		}()
	}
	clients.Wait()
	deadline := time.Now().Add(2 * time.Minute)
	for _, history := range r.histories {
		for !r.recordRequest(history, request{kind: readRequest}, "") {
			if time.Now().After(deadline) {
				checkError(errors.New("the final reads have not succeeded in 2 minutes"))
			}
			time.Sleep(errorDelay)
		}
	}
	return r.histories
}
