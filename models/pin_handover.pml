/*
 * The handover of one backup pin between two shards, in either direction, and the driver that waits for the end of
 * all pins (src/backup/upload/pin_sender.h and src/backup/capture/upload_monitor.h). Shards crash at any step, calls
 * time out, requests arrive late, and the operator can cancel the backup.
 *
 * Invariants: while the backup runs, the file is stored or durably pinned; when the driver concludes that no pin is
 * left, the file is stored; after the end of the backup, every pin ends.
 *
 * Mutants:
 *   1 the sender releases its pin after a timeout
 *   2 the receiver answers before its pin is durable
 *   3 a shard adopts a file that it is offering
 *   4 the driver trusts one round of empty answers
 *   5 the driver trusts two rounds, without comparing adoption numbers
 *   6 a shard does not read the job's record after an adoption
 */
#ifndef MUTANT
#define MUTANT 0
#endif

#define MAX_OFFER_COUNT 4
#define MAX_CRASH_COUNT 2

bool is_pinned[2];    /* Durably. */
bool is_check_due[2]; /* The shard will read the job's record. */
bool is_stored, is_finished;
byte adoption_number[2];
/* Offer numbers, or 0. */
byte open_offer[2], incoming_request[2], adopting_offer[2], incoming_response[2];
byte offer_count, crash_count;

inline release_pin(shard) {
  is_pinned[shard] = false;
  assert(is_finished || is_stored || is_pinned[1 - shard])
}

proctype run_shard(bit self) {
  do
  :: d_step { is_pinned[self] && !open_offer[self] && !adopting_offer[self] && offer_count < MAX_OFFER_COUNT ->
       offer_count++; open_offer[self] = offer_count; incoming_request[1 - self] = offer_count }
  :: d_step { open_offer[self] && incoming_response[self] == open_offer[self] ->
       open_offer[self] = 0; release_pin(self) }
  :: d_step { open_offer[self] -> open_offer[self] = 0; /* A timeout or a refusal. */
       if :: MUTANT == 1 -> release_pin(self) :: else fi }
  :: d_step { incoming_request[self] && !adopting_offer[self] && (!open_offer[self] || MUTANT == 3) ->
       adopting_offer[self] = incoming_request[self]; incoming_request[self] = 0;
       if :: MUTANT == 2 -> incoming_response[1 - self] = adopting_offer[self] :: else fi }
  :: d_step { adopting_offer[self] -> is_pinned[self] = true; adoption_number[self]++;
       is_check_due[self] = is_check_due[self] || MUTANT != 6;
       incoming_response[1 - self] = adopting_offer[self]; adopting_offer[self] = 0 }
  :: d_step { is_pinned[self] && !is_stored && !is_finished -> is_stored = true }
  :: d_step { is_pinned[self] && is_stored -> release_pin(self) }
  :: d_step { is_check_due[self] && is_finished -> is_check_due[self] = false; release_pin(self) }
  :: d_step { crash_count < MAX_CRASH_COUNT -> crash_count++; adoption_number[self]++;
       open_offer[self] = 0; adopting_offer[self] = 0; is_check_due[self] = is_pinned[self] }
  od
}

proctype run_driver() {
  bool was_idle[2], has_stayed_idle[2];
  byte seen_number[2], shard;
  do
  :: d_step {
       has_stayed_idle[shard] = !is_pinned[shard] &&
         (MUTANT == 4 || (was_idle[shard] && (MUTANT == 5 || seen_number[shard] == adoption_number[shard])));
       was_idle[shard] = !is_pinned[shard];
       seen_number[shard] = adoption_number[shard];
       shard = 1 - shard;
       assert(shard == 1 || !has_stayed_idle[0] || !has_stayed_idle[1] || is_stored) }
  :: is_finished = true; break
  od
}

init {
  atomic { is_pinned[1] = true; is_check_due[1] = true; run run_shard(0); run run_shard(1); run run_driver() }
  timeout -> assert(!is_pinned[0] && !is_pinned[1])
}
