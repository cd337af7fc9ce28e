// Clients for conditional writes and counters. docs/internals/paxos.md describes their use.
package main

import (
	"flag"
	"io"
	"log"
	"os"
	"time"

	gocql "github.com/apache/cassandra-gocql-driver/v2"
)

const keyspace = "transactions"

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// The session is token-aware, and repeats no statement.
func openSession(hosts []string, tableOptions string) *gocql.Session {
	cluster := gocql.NewCluster(hosts...)
	cluster.Timeout = 8 * time.Second
	cluster.ReconnectInterval = time.Second
	cluster.ProtoVersion = 4
	session, err := cluster.CreateSession()
	checkError(err)
	for _, statement := range []string{
		"CREATE KEYSPACE IF NOT EXISTS " + keyspace +
			" WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}",
		"CREATE TABLE IF NOT EXISTS " + keyspace + ".registers (id bigint PRIMARY KEY, value bigint)" + tableOptions,
		"CREATE TABLE IF NOT EXISTS " + keyspace + ".counters (id bigint PRIMARY KEY, value counter)" + tableOptions,
	} {
		checkError(session.Query(statement).Exec())
	}
	session.Close()
	cluster.Keyspace = keyspace
	cluster.PoolConfig.HostSelectionPolicy = gocql.TokenAwareHostPolicy(gocql.RoundRobinHostPolicy(), gocql.ShuffleReplicas())
	session, err = cluster.CreateSession()
	checkError(err)
	return session
}

func main() {
	workload := flag.String("measure", "", "insert, update or increment: prints a rate instead of checking")
	clientCount := flag.Int("clients", 24, "the number of requests in flight")
	duration := flag.Duration("duration", 10*time.Second, "of a measurement")
	flag.Parse()
	if flag.NArg() == 0 {
		log.Fatal("usage: transactions [OPTIONS] HOST...")
	}
	if *workload != "" {
		measureRate(openSession(flag.Args(), ""), *workload, *clientCount, *duration)
		return
	}
	session := openSession(flag.Args(), " WITH gc_grace_seconds = 8 AND tablets = {'initial_count': 8}")
	stop := make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		close(stop)
	}()
	log.Print("the clients run until the standard input ends")
	if !checkHistories(recordHistories(session, *clientCount, stop)) {
		os.Exit(1)
	}
}
