#include "tests/fuzz/shard_recovery.h"

#include "tests/model/random_partition.h"
#include "tests/storage/test_node.h"

namespace tabletdb::fuzz {

using namespace storage;
using Image = simulation::SimulatedDisk::Image;

namespace {

constexpr NodeOptions node_options{.capacity_bytes = 8 * mebibyte};

// Has a replica that was split, one that is splitting, a backup pin and unflushed writes of every kind.
Image create_valid_image() {
  TestNode node(node_options);
  const ReplicaPointer parent = node.create_replica();
  node.write_and_flush(parent, 1, 4, 10);
  node.complete_split(parent);
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 2, 4, 10);
  node.add_backup_pins({1, 1}, replica);
  replica->get_compactions().set_paused(true);
  get_value(node.run(replica->begin_split()));
  PartitionGenerator generator(1);
  for (Token token = -2; token < 2; ++token) {
    node.write(replica, generator.draw_partition({token, "key"}));
    node.write(node.find_successor(parent), generator.draw_partition({min_token + 2 + token, "key"}));
  }
  return node.get_disk().create_image();
}

const Image& get_valid_image() {
  static const Image image = create_valid_image();
  return image;
}

std::uint64_t find_inode_number(ShardFile file) {
  return get_valid_image().inode_numbers.at(file == ShardFile::manifest ? "/node/shard-0/manifest-1"
                                                                        : "/node/shard-0/log/segment-00");
}

bool use_replica(TestNode& node, const ReplicaPointer& replica) {
  const ReplicaDescriptor descriptor = replica->get_descriptor();
  const ReadCommand command{.first_token = descriptor.range.get_first_token(),
                            .last_token = descriptor.range.get_last_token()};
  if (!node.run(replica->read(command)) ||
      !node.run(
          node.write_partition(descriptor.incarnation, node.create_random_insert(descriptor.range, 10))) ||
      !node.run(replica->flush({}))) {
    return false;
  }
  replica->get_compactions().set_paused(false);
  replica->get_compactions().request_major();
  return node.run_until([&] { return !replica->get_compactions().is_major_pending(); }, 1s);
}

bool boot_shard(ShardFile file, BytesView contents) {
  Image image = get_valid_image();
  image.contents.at(find_inode_number(file)) = contents;
  TestNode node(node_options);
  node.stop();
  node.get_disk().restore_image(image);
  return node.start() && !node.get_storage().list_replicas().empty() &&
         std::ranges::all_of(node.get_storage().list_replicas(),
                             [&](const ReplicaPointer& replica) { return use_replica(node, replica); });
}

}  // namespace

Bytes get_original_contents(ShardFile file) {
  const Bytes& contents = get_valid_image().contents.at(find_inode_number(file));
  return contents.substr(0, contents.find_last_not_of('\0') + 1);
}

bool recover_shard(ShardFile file, BytesView contents) {
  const std::size_t original_size = get_valid_image().contents.at(find_inode_number(file)).size();
  Bytes padded_contents(contents);
  if (contents.size() < original_size) {
    boot_shard(file, contents);
    padded_contents.resize(original_size);
  }
  return boot_shard(file, padded_contents);
}

}  // namespace tabletdb::fuzz
