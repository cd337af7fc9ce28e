package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const keyCheckTimeout = time.Minute

type requestKind int

const (
	readRequest requestKind = iota
	swapRequest
	addRequest
)

// The value 0 stands for an absent row.
type request struct {
	kind            requestKind
	expected, value int64
}

type response struct {
	isUnknown, isApplied bool
	value                int64 // Of a read, or of a swap that was not applied.
}

var model = porcupine.Model{
	Init: func() any { return int64(0) },
	Step: func(state, anyInput, anyOutput any) (bool, any) {
		value, input, output := state.(int64), anyInput.(request), anyOutput.(response)
		switch {
		case input.kind == addRequest:
			return true, value + input.value
		case input.kind == swapRequest && value == input.expected:
			return output.isUnknown || output.isApplied, input.value
		}
		return output.isUnknown || (!output.isApplied && output.value == value), value
	},
}

// Prints the verdict. A history that takes too long to check fails, as does a kind of key with only its final reads.
func checkHistories(histories []*keyHistory) bool {
	isAccepted := true
	var verdicts []string
	for _, isCounter := range []bool{false, true} {
		table, counts := getTableName(isCounter), map[porcupine.CheckResult]int{}
		historyCount, operationCount, unknownCount := 0, 0, 0
		for _, history := range histories {
			if history.isCounter != isCounter {
				continue
			}
			historyCount++
			operationCount += len(history.operations)
			unknownCount += history.unknownCount
			result := porcupine.CheckOperationsTimeout(model, history.operations, keyCheckTimeout)
			counts[result]++
			if result != porcupine.Ok {
				fmt.Printf("key %d of %s: %s: %+v\n", history.id, table, result, history.operations)
			}
		}
		isAccepted = isAccepted && counts[porcupine.Ok] == historyCount && operationCount > historyCount
		verdicts = append(verdicts, fmt.Sprintf(
			"%s: %d histories are linearizable, %d are not, %d are undecided; %d operations, %d with an unknown outcome",
			table, counts[porcupine.Ok], counts[porcupine.Illegal], counts[porcupine.Unknown],
			operationCount, unknownCount))
	}
	fmt.Println(strings.Join(verdicts, ". "))
	return isAccepted
}
