package main

import (
	"fmt"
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

// Prints the verdict. A history that takes too long to check fails.
func checkHistories(histories []*keyHistory) bool {
	operationCount, unknownCount, failureCount := 0, 0, 0
	for _, history := range histories {
		operationCount += len(history.operations)
		unknownCount += history.unknownCount
		if result := porcupine.CheckOperationsTimeout(model, history.operations, keyCheckTimeout); result != porcupine.Ok {
			fmt.Printf("key %d, counter: %t: %s: %+v\n", history.id, history.isCounter, result, history.operations)
			failureCount++
		}
	}
	fmt.Printf("%d of %d histories are linearizable; they have %d operations, %d with an unknown outcome\n",
		len(histories)-failureCount, len(histories), operationCount, unknownCount)
	return failureCount == 0 && operationCount > len(histories)
}
