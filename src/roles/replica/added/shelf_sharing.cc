#include "roles/replica/added/shelf_sharing.h"

#include <algorithm>

#include "base/status.h"
#include "base/threads.h"

namespace genpin {

ShelfService::ShelfService(Path data_dir)
    : data_dir_(std::move(data_dir)),
      calls_(1, 0, std::bind_front(ReplyInChunks, std::bind_front(&ShelfService::Serve, this))) {}

absl::StatusOr<std::string> ShelfService::Serve(std::string_view bytes) const {
  pb::ReadShelfRequest request;
  if (!request.ParseFromString(bytes)) return absl::InvalidArgumentError("the request is malformed");
  const SegmentShelf shelf = request.has_shard()
                                 ? SegmentShelf::Find(data_dir_, request.label(), request.shard())
                                 : SegmentShelf(data_dir_, request.label());
  if (!request.file().empty()) return shelf.ReadSealed(request.file());
  pb::ShelfListing listing;
  *listing.mutable_label() = shelf.label();
  for (const std::string& file : shelf.Files()) listing.add_files(file);
  return listing.SerializeAsString();
}

namespace {

absl::Status CopyShelf(SegmentReader& reader, const std::string& peer, pb::ReadShelfRequest request,
                       const Path& data_dir) {
  ASSIGN_OR_RETURN(const std::string reply, reader.Call(peer, kReadShelfMethod, request));
  pb::ShelfListing listing;
  if (!listing.ParseFromString(reply)) return absl::DataLossError("its reply is malformed");
  const SegmentShelf shelf(data_dir, listing.label());
  const std::set<std::string> own = shelf.Files();
  *request.mutable_label() = listing.label();
  request.clear_shard();
  for (const std::string& file : listing.files()) {
    if (BackgroundCancelled()) return absl::CancelledError("it is no longer wanted");
    if (own.contains(file)) continue;
    request.set_file(file);
    ASSIGN_OR_RETURN(const std::string sealed, reader.Call(peer, kReadShelfMethod, request));
    if (const std::optional<pb::ItemSegment> segment = UnsealSegment(sealed)) shelf.Write(file, *segment);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status CopyShelves(SegmentReader& reader, const std::string& peer, const pb::IndexDescription& index,
                         uint32_t shard, const Path& data_dir) {
  if (!index.attributes().empty()) RETURN_IF_ERROR(CopyShelf(reader, peer, {}, data_dir));
  pb::ReadShelfRequest request;
  *request.mutable_label() = LabelOfAdditions(index, {&shard, 1});
  request.set_shard(shard);
  return CopyShelf(reader, peer, request, data_dir);
}

}  // namespace genpin
