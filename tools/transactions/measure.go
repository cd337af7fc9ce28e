package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	gocql "github.com/apache/cassandra-gocql-driver/v2"
)

// The workload "insert" has a new key for each request. In the others, all clients use one key.
func measureRate(session *gocql.Session, workload string, clientCount int, duration time.Duration) {
	const insert = "INSERT INTO registers (id, value) VALUES (?, 0) IF NOT EXISTS"
	sharedID := rand.Int64()
	runConditional := func(statement string, values ...any) error {
		isApplied, err := session.Query(statement, values...).MapScanCAS(map[string]any{})
		if err == nil && !isApplied {
			log.Fatalf("%s was not applied", statement)
		}
		return err
	}
	checkError(runConditional(insert, sharedID))
	sendRequest := map[string]func() error{
		"insert": func() error { return runConditional(insert, rand.Int64()) },
		"update": func() error {
			return runConditional("UPDATE registers SET value = ? WHERE id = ? IF EXISTS", rand.Int64(), sharedID)
		},
		"increment": func() error {
			return session.Query("UPDATE counters SET value = value + 1 WHERE id = ?", sharedID).Exec()
		},
	}[workload]
	if sendRequest == nil {
		log.Fatalf("unknown workload %q", workload)
	}
	counts := make([]int, clientCount)
	var successCount, errorCount atomic.Int64
	var clients sync.WaitGroup
	startTime := time.Now()
	for index := range clientCount {
		clients.Add(1)
		go func() {
			defer clients.Done()
			for time.Since(startTime) < duration {
				if sendRequest() != nil {
					errorCount.Add(1)
				} else {
					successCount.Add(1)
					counts[index]++
				}
			}
		}()
	}
	clients.Wait()
	fmt.Printf("%d requests, %.0f/s, %d errors; %d to %d for each client\n", successCount.Load(),
		float64(successCount.Load())/time.Since(startTime).Seconds(), errorCount.Load(), slices.Min(counts), slices.Max(counts))
}
