// The input is read as an internode frame, and as the payload of one: its first byte selects a message type.
#include "backup/backup_messages.h"
#include "backup/shard_messages.h"
#include "base/codec.h"
#include "messages/recovery_messages.h"
#include "model/reconcile.h"
#include "repair/catch_up/catch_up_messages.h"
#include "repair/replica_pull.h"
#include "replica/move/move_messages.h"
#include "replica/sync/sync_messages.h"
#include "replica/transfer/transfer_messages.h"
#include "rpc/frame.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/model/random_partition.h"

namespace tabletdb::fuzz {

namespace {

namespace mp11 = boost::mp11;

template <typename... Requests>
using WithResponses = mp11::mp_unique<mp11::mp_list<Partition, Requests..., typename Requests::Response...>>;

using Messages =
    WithResponses<messages::WriteBatchRequest, messages::ReadRequest, messages::FenceRequest,
                  messages::FenceTableRequest, messages::LoadRequest, messages::KnownRecordsRequest,
                  messages::RebuildMetadataRequest, messages::ExchangePositionsRequest,
                  replica::BeginRoundRequest, replica::ReadFileRequest, replica::UpdateMoveRequest,
                  replica::ReadForwardsRequest, replica::NotifyCommitRequest, replica::OpenSnapshotRequest,
                  replica::ReadMemtablesRequest, replica::SummarizePageRequest, replica::FetchItemsRequest,
                  repair::PullPageRequest, repair::ReportMissedWritesRequest, repair::ClaimBacklogRequest,
                  backup::StartBackupRequest, backup::CaptureRequest, backup::ImportRequest,
                  backup::AdoptPinsRequest>;
constexpr std::size_t message_count = mp11::mp_size<Messages>::value;

template <typename Message>
bool decode_message(BytesView payload) {
  const Result<Message> message = decode<Message>(payload, newest_format_version);
  if (!message) {
    return false;
  }
  const Bytes encoded = encode_stored(*message);
  const Result<Message> copy = decode_stored<Message>(encoded);
  check_property(copy && encode_stored(*copy) == encoded);
  if constexpr (std::same_as<Message, Partition>) {
    const Partition merged = merge_copies(*message, *message);
    check_property(merge_copies(merged, *message) == merged);
  }
  return true;
}

bool read_frame(BytesView input) {
  const Result<rpc::DecodedFrame> decoded = rpc::decode_frame(input, rpc::max_message_bytes);
  if (!decoded || !decoded->frame) {
    return false;
  }
  check_property(decoded->size_bytes <= input.size());
  std::ignore = rpc::validate_handshake(decoded->frame->payload, {}, {});
  std::ignore = rpc::decode_handshake_reply(*decoded->frame);
  std::ignore = rpc::decode_call_result(*decoded->frame);
  return true;
}

}  // namespace

std::vector<Bytes> create_seeds() {
  std::vector<Bytes> seeds(1);
  rpc::append_frame(seeds.front(), {}, rpc::encode_handshake({}, {}));
  mp11::mp_for_each<mp11::mp_iota_c<message_count>>([&](auto index) {
    seeds.push_back(static_cast<char>(index) +
                    encode_stored(mp11::mp_at_c<Messages, index>{}, newest_format_version).substr(1));
  });
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    seeds.push_back('\0' + encode(PartitionGenerator(seed).draw_partition()));
  }
  return seeds;
}

bool run_input(BytesView input) {
  if (input.empty()) {
    return false;
  }
  const auto selector = static_cast<std::uint8_t>(input.front());
  Bytes frame;
  rpc::append_frame(frame, {.type = static_cast<rpc::FrameType>(selector % 8)}, input.substr(1));
  read_frame(frame);
  const bool is_message = mp11::mp_with_index<message_count>(selector % message_count, [&](auto index) {
    return decode_message<mp11::mp_at_c<Messages, index>>(input.substr(1));
  });
  return read_frame(input) || is_message;
}

}  // namespace tabletdb::fuzz
