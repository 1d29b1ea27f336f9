// Lets a replica load a shard with added items while the store is away. It copies the shelves of a peer that
// serves that shard, as it has copied the shard's file.
#pragma once

#include <memory>
#include <string>

#include "io/call_queue/call_queue.h"
#include "roles/replica/added/segment_relay.h"
#include "roles/replica/added/segment_shelf.h"

namespace genpin {

inline constexpr char kReadShelfMethod[] = "/genpin.pb.ItemRelay/ReadShelf";

// Thread-safe. It must outlive the server that has its calls.
class ShelfService {
 public:
  explicit ShelfService(Path data_dir);

  std::shared_ptr<rpc::ServerCall> NewCall() { return calls_.NewCall(); }

 private:
  absl::StatusOr<std::string> Serve(std::string_view request) const;

  const Path data_dir_;
  CallQueue calls_;
};

// Copies what `data_dir` lacks of the peer's additions to that shard, and of its changes of attributes.
absl::Status CopyShelves(SegmentReader& reader, const std::string& peer, const pb::IndexDescription& index,
                         uint32_t shard, const Path& data_dir);

}  // namespace genpin
