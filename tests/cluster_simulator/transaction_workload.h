// Transactions, serial reads and plain reads of a few partitions, checked by TransactionHistory. The
// functions do nothing without Configuration::has_transactions.
#pragma once

#include "tests/cluster_simulator/run_state.h"

namespace tabletdb::simulator {

void create_transaction_table(RunState& state);
void send_transaction_request(RunState& state);
// Reads every partition serially. REQUIRES: no fault is active.
void check_transactions(RunState& state);

}  // namespace tabletdb::simulator
