// The fleet application for gocql. docs/reference/drivers.md has its contract.
package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	gocql "github.com/apache/cassandra-gocql-driver/v2"
	"github.com/apache/cassandra-gocql-driver/v2/lz4"
)

type location struct {
	Latitude  float64 `cql:"latitude"`
	Longitude float64 `cql:"longitude"`
}

type vehicleRow struct {
	depot     location
	tags      []string
	stops     []int
	sensors   map[string]float64
	axleLoads [2]int
	notes     string
}

type positionRow struct {
	time     time.Time
	location location
	speed    int
	driver   string
}

var notes = strings.Repeat("inspected ", 200)

func checkError(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func checkEqual(actual, expected any) {
	if !reflect.DeepEqual(actual, expected) {
		log.Panicf("expected %v, got %v", expected, actual)
	}
}

func trackVehicle(session *gocql.Session, statements map[string]string, vehicle string, day int) {
	createQuery := func(name string, values ...any) *gocql.Query {
		return session.Query(statements[name], values...)
	}
	getPosition := func(second int) positionRow {
		return positionRow{time.Unix(int64(second), 0).UTC(), location{float64(second) + 0.5, float64(day)}, second, "Zoë"}
	}
	getPositionValues := func(second int) []any {
		position := getPosition(second)
		return []any{vehicle, day, position.time, position.location, position.speed}
	}
	depot := location{47.5, float64(day)}

	checkError(createQuery("insert_vehicle", vehicle, depot, []string{"new"}, []int{1, 2},
		map[string]float64{"oil": 0.5}, 7, day, notes).Exec())
	checkError(createQuery("update_vehicle", []string{"cooled", "heavy"}, []int{day}, 0.25, vehicle).Exec())
	unlogged := session.Batch(gocql.UnloggedBatch)
	for second := range 10 {
		checkError(createQuery("insert_position", getPositionValues(second)...).Exec())
		unlogged.Query(statements["insert_position"], getPositionValues(10+second)...)
	}
	checkError(unlogged.Exec())
	checkError(session.Batch(gocql.LoggedBatch).
		Query(statements["assign_driver"], "Zoë", vehicle, day).
		Query(statements["remove_tags"], []string{"new"}, vehicle).Exec())

	var row vehicleRow
	checkError(createQuery("select_vehicle", vehicle).
		Scan(&row.depot, &row.tags, &row.stops, &row.sensors, &row.axleLoads[0], &row.axleLoads[1], &row.notes))
	checkEqual(row, vehicleRow{depot, []string{"cooled", "heavy"}, []int{1, 2, day},
		map[string]float64{"fuel": 0.25, "oil": 0.5}, [2]int{7, day}, notes})
	rows := createQuery("select_positions", vehicle, day).PageSize(7).Iter()
	second := 20
	for position := (positionRow{}); rows.Scan(&position.time, &position.location, &position.speed, &position.driver); {
		second--
		checkEqual(position, getPosition(second))
	}
	checkError(rows.Close())
	checkEqual(second, 0)
	checkError(createQuery("delete_positions", vehicle, day, time.Unix(5, 0)).Exec())
	var summary [2]int
	checkError(createQuery("summarize_positions", vehicle, day).Scan(&summary[0], &summary[1]))
	checkEqual(summary, [2]int{15, 5})
	var json string
	checkError(session.Query("SELECT JSON stops FROM fleet.vehicles WHERE id = ?", vehicle).Scan(&json))
	checkEqual(json, fmt.Sprintf(`{"stops": [1, 2, %d]}`, day))
}

func runTransactions(session *gocql.Session, statements map[string]string, vehicle string) {
	checkCondition := func(expectedApplied bool, expectedRow map[string]any, name string, values ...any) {
		row := map[string]any{}
		isApplied, err := session.Query(statements[name], values...).MapScanCAS(row)
		checkError(err)
		checkEqual([]any{isApplied, row}, []any{expectedApplied, expectedRow})
	}

	checkCondition(true, map[string]any{}, "register_vehicle", vehicle, "ann")
	checkCondition(false, map[string]any{"vehicle": vehicle, "owner": "ann"}, "register_vehicle", vehicle, "bob")
	isApplied, rows, err := session.Batch(gocql.LoggedBatch).
		Query(statements["transfer_vehicle"], "bob", vehicle, "ann").ExecCAS()
	checkError(err)
	checkError(rows.Close())
	checkEqual(isApplied, true)
	checkCondition(false, map[string]any{"owner": "bob"}, "transfer_vehicle", "eve", vehicle, "ann")
	var owner string
	checkError(session.Query(statements["select_owner"], vehicle).Consistency(gocql.Serial).Scan(&owner))
	checkEqual(owner, "bob")

	checkError(session.Query(statements["count_messages"], 10, vehicle).Exec())
	checkError(session.Batch(gocql.CounterBatch).
		Query(statements["count_messages"], 5, vehicle).
		Query(statements["count_messages"], -2, vehicle).Exec())
	var messageCount int
	checkError(session.Query(statements["select_message_count"], vehicle).Scan(&messageCount))
	checkEqual(messageCount, 13)
}

// gocql refreshes its metadata only in the background, after a schema event.
func waitForSchema(session *gocql.Session) *gocql.KeyspaceMetadata {
	for {
		if keyspace, err := session.KeyspaceMetadata("fleet"); err == nil && keyspace.Tables["positions"] != nil {
			return keyspace
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func runDay(session *gocql.Session, statements map[string]string, day int) {
	keyspace := waitForSchema(session)
	checkEqual(keyspace.UserTypes["location"].FieldNames, []string{"latitude", "longitude"})
	key := keyspace.Tables["positions"].PartitionKey
	checkEqual([]string{key[0].Name, key[1].Name}, []string{"vehicle", "day"})
	for index := range 20 {
		vehicle := fmt.Sprintf("truck-%d-%d", day, index)
		trackVehicle(session, statements, vehicle, day)
		runTransactions(session, statements, vehicle)
	}
}

func readStatements() map[string]string {
	content, err := os.ReadFile("statements.txt")
	checkError(err)
	statements := map[string]string{}
	for line := range strings.Lines(string(content)) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), ": ")
		statements[name] = text
	}
	// gocql binds a tuple only field by field.
	statements["insert_vehicle"] = strings.Replace(statements["insert_vehicle"], "?, ?)", "(?, ?), ?)", 1)
	return statements
}

func main() {
	cluster := gocql.NewCluster(os.Args[1])
	cluster.Logger = gocql.NewLogger(gocql.LogLevelWarn)
	if slices.Contains(os.Args, "lz4") {
		cluster.Compressor = lz4.LZ4Compressor{}
	}
	if authority := os.Getenv("FLEET_AUTHORITY"); authority != "" {
		cluster.SslOpts = &gocql.SslOptions{CaPath: authority, EnableHostVerification: true}
		cluster.Authenticator = gocql.PasswordAuthenticator{Username: "fleet", Password: os.Getenv("FLEET_PASSWORD")}
	}
	session, err := cluster.CreateSession()
	checkError(err)
	defer session.Close()
	statements := readStatements()
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		if day, err := strconv.Atoi(input.Text()); err == nil {
			runDay(session, statements, day)
		} else {
			checkError(session.Query(input.Text()).Exec())
		}
		fmt.Println("done")
	}
}
