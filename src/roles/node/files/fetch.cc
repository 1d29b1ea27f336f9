#include "roles/node/files/fetch.h"

#include <algorithm>
#include <utility>

#include "absl/algorithm/container.h"
#include "absl/log/log.h"
#include "absl/strings/str_format.h"
#include "base/pause.h"
#include "base/status.h"
#include "base/threads.h"
#include "rollout/manifest/manifest.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr size_t kLargestManifest = 64 << 20;
// How much unused time a reader may make up for, so that a late wake-up does not lower its rate.
constexpr Duration kLargestBurst = 20ms;
constexpr Duration kManifestShared = 5s;
// Behind a peer that is still getting the file, a node asks again so often. After a while without new bytes,
// it sees whether it has other things to do.
constexpr Duration kArrivalPoll = 25ms;
constexpr Duration kArrivalPatience = 1s;

uint64_t TotalBytes(const std::vector<pb::FileRef>& files) {
  uint64_t total = 0;
  for (const pb::FileRef& file : files) total += file.bytes();
  return total;
}

}  // namespace

absl::Status Fetch::Begin(bool was_there) {
  was_there_ = was_there;
  std::erase_if(sources_.manifests,
                [](const auto& one) { return BootClock::now() - one.second.read > kManifestShared; });
  const auto recent = sources_.manifests.find(key_.id);
  if (recent != sources_.manifests.end() && recent->second.file == ManifestFile())
    return FindFiles(recent->second.content);
  const absl::StatusOr<std::string> json = sources_.cache.ReadIntact(key_.manifest);
  RETURN_IF_ERROR(NoteIfDamaged("the manifest", json.status()));
  return json.ok() ? ReadManifest(*json) : absl::OkStatus();
}

std::vector<std::string> Fetch::Digests() const {
  std::vector<std::string> digests = {key_.manifest};
  for (const pb::FileRef& file : files_) digests.push_back(file.sha256());
  return digests;
}

absl::Status Fetch::Continue(const pb::FetchOrder& order, const std::stop_token& stop) {
  interrupted_ = false;
  if (manifest_) {
    // A busy node rests between steps, and its peers can copy nothing until it has every file.
    for (size_t before = SIZE_MAX; !complete() && !interrupted_ && missing_.size() < before;) {
      before = missing_.size();
      RETURN_IF_ERROR(FetchFile(order, stop));
    }
    return absl::OkStatus();
  }
  pb::FetchOrder for_manifest = order;
  if (!order.manifest_peer().empty() && failed_peers_.empty())
    for_manifest.set_peer_address(order.manifest_peer());
  return FetchManifest(for_manifest, stop);
}

absl::StatusOr<LocalGeneration> Fetch::Finish() const {
  LocalGeneration local{.key = key_, .manifest = manifest_, .shard = shard_.value_or(0)};
  // Apart, so that no name of the tower's can collide with the index's.
  const auto link = [&](const char* directory, const pb::FileRef& file) {
    return sources_.cache.Link(key_.id, Path(directory) / file.name(), file.sha256());
  };
  if (shard_) {
    ASSIGN_OR_RETURN(local.shard_file, link("index", files_.front()));
    return local;
  }
  ASSIGN_OR_RETURN(local.routing, link("index", manifest_->index().routing()));
  for (const pb::FileRef& file : manifest_->tower_files()) {
    ASSIGN_OR_RETURN(const Path path, link("tower", file));
    if (local.tower.empty()) local.tower = path;
  }
  return local;
}

absl::Status Fetch::NoteIfDamaged(std::string_view name, const absl::Status& verified) const {
  // A lack of descriptors or memory says nothing of the file.
  if (absl::IsResourceExhausted(verified)) return verified;
  if (verified.ok() || (absl::IsNotFound(verified) && !was_there_)) return absl::OkStatus();
  sources_.node.metrics.damaged_files.Increment();
  sources_.node.metrics.last_damage.SetToCurrentTime();
  sources_.node.status.NoteDamage(absl::StrFormat("%s of generation %d was %s on this node's disk", name,
                                                  key_.id, absl::IsNotFound(verified) ? "lost" : "damaged"));
  return absl::OkStatus();
}

std::string Fetch::ManifestFile() const {
  return absl::StrCat(key_.manifest, " ", sources_.cache.Stamp(key_.manifest), " ",
                      sources_.node.complaints.load());
}

absl::Status Fetch::ReadManifest(std::string_view json) {
  ASSIGN_OR_RETURN(pb::Manifest manifest, ParseManifest(json, key_.manifest));
  const auto shared = std::make_shared<const pb::Manifest>(std::move(manifest));
  if (shard_) sources_.manifests[key_.id] = {ManifestFile(), BootClock::now(), shared};
  return FindFiles(shared);
}

absl::Status Fetch::FindFiles(std::shared_ptr<const pb::Manifest> shared) {
  const pb::Manifest& manifest = *shared;
  if (shard_ && std::cmp_greater_equal(*shard_, manifest.index().shards_size())) {
    return absl::FailedPreconditionError(absl::StrCat("its index has no shard ", *shard_));
  }
  RETURN_IF_ERROR(sources_.cache.Link(key_.id, "manifest.json", key_.manifest).status());
  files_ = shard_ ? std::vector{manifest.index().shards(static_cast<int>(*shard_))} : GatewayFiles(manifest);
  for (const pb::FileRef& file : files_) {
    const absl::Status verified = sources_.cache.Verify(file.sha256());
    RETURN_IF_ERROR(NoteIfDamaged(file.name(), verified));
    if (verified.ok()) {
      RETURN_IF_ERROR(sources_.cache.Hold(key_.id, file.sha256()));
    } else {
      missing_.push_back(file);
    }
  }
  manifest_ = std::move(shared);
  return OpenNextDownload();
}

absl::Status Fetch::FetchManifest(const pb::FetchOrder& order, const std::stop_token& stop) {
  std::string json;
  absl::Status outcome = Stream(order, key_.manifest, 0, stop, [&](std::string_view bytes) {
    json.append(bytes);
    return json.size() <= kLargestManifest ? absl::OkStatus() : absl::DataLossError("it is too large");
  });
  if (outcome.ok() && Sha256Of(json) != key_.manifest) {
    outcome = absl::DataLossError("it does not match its checksum");
  }
  if (!outcome.ok()) return Blame(order, "the manifest", key_.manifest, outcome);
  RETURN_IF_ERROR(sources_.cache.Write(json));
  return ReadManifest(json);
}

absl::Status Fetch::FetchFile(const pb::FetchOrder& order, const std::stop_token& stop) {
  const pb::FileRef file = missing_.back();
  if (!download_ || download_->Overtaken()) {  // perhaps for another generation that has this file
    if (sources_.cache.Verify(file.sha256()).ok()) {
      RETURN_IF_ERROR(sources_.cache.Hold(key_.id, file.sha256()));
      std::erase_if(missing_, [&](const pb::FileRef& other) { return other.sha256() == file.sha256(); });
      return OpenNextDownload();
    }
    if (download_) return OpenNextDownload();
    ASSIGN_OR_RETURN(download_, sources_.cache.Resume(key_.id, file));
  }
  const bool resumed = download_->offset() > 0;
  passed_on_ = false;
  absl::Status written;
  const auto write = [&](std::string_view bytes) {
    written = download_->Append(bytes);
    ReportProgress();
    return written;
  };
  const absl::Status streamed = download_->complete()
                                    ? absl::OkStatus()
                                    : Stream(order, file.sha256(), download_->offset(), stop, write);
  if (!absl::IsDataLoss(written)) {
    RETURN_IF_ERROR(written);
    if (!streamed.ok() && !download_->complete()) return Blame(order, file.name(), file.sha256(), streamed);
  }

  absl::Status verified = std::move(*download_).Finish();
  if (verified.ok()) {
    std::erase_if(missing_, [&](const pb::FileRef& other) { return other.sha256() == file.sha256(); });
  }
  RETURN_IF_ERROR(OpenNextDownload());
  if (!absl::IsDataLoss(verified)) return verified;
  // The damage may be from an earlier source, a crash, or the peer's own source. Starting over will tell.
  return resumed || passed_on_ ? absl::OkStatus() : Blame(order, file.name(), file.sha256(), verified);
}

absl::Status Fetch::OpenNextDownload() {
  download_.reset();
  if (!missing_.empty()) {
    ASSIGN_OR_RETURN(download_, sources_.cache.Resume(key_.id, missing_.back()));
    if (download_->offset() == 0) download_.reset();
  }
  ReportProgress();
  return absl::OkStatus();
}

absl::Status Fetch::Stream(const pb::FetchOrder& order, const std::string& digest, uint64_t offset,
                           const std::stop_token& stop, Store::Sink sink) {
  NodeContext& node = sources_.node;
  const bool from_store = order.peer_address().empty();
  Instant progressed = BootClock::now();
  const auto take = [&](std::string_view bytes) {
    (from_store ? node.metrics.bytes_from_store : node.metrics.bytes_from_peers)
        .Increment(static_cast<double>(bytes.size()));
    RETURN_IF_ERROR(sink(bytes));
    // The store has few readers, whom their peers wait for, and the keeper rests after a metered copy.
    if (!from_store && order.bytes_per_second() == 0) RestInBackground();
    interrupted_ = !Wanted() || !AwaitTurn(from_store, bytes.size(), stop) || stop.stop_requested() ||
                   BackgroundCancelled();
    progressed = BootClock::now();
    return interrupted_ ? absl::CancelledError() : absl::OkStatus();
  };
  if (from_store) return node.catalog.store().Read(StoreKey(digest), offset, take);

  pb::CopyFileRequest request = RequestFor(digest);
  request.set_offset(offset);
  return CopyFromPeer(order.peer_address(), sources_.peer_tls, std::move(request), stop, take,
                      [&](bool has_more) { return FollowArrival(order, progressed, has_more, stop); });
}

absl::Status Fetch::FollowArrival(const pb::FetchOrder& order, Instant progressed, bool has_more,
                                  const std::stop_token& stop) {
  // A manifest's peer may be waiting for this node. And only peers that had all files are named for a
  // generation that serves, so that one has lost this file.
  const Fence fence = sources_.node.view.ReadFor(key_.id).fence;
  if (!order.manifest_peer().empty() || key_.id == fence.floor.id || key_.id == fence.canary.id)
    return absl::NotFoundError("it does not have it");
  passed_on_ = passed_on_ || has_more;
  if (has_more) return absl::OkStatus();
  Pause(stop, kArrivalPoll);
  const std::optional<pb::FetchOrder> now = sources_.node.view.OrderFor(key_.id, shard_, failed_peers_);
  interrupted_ = !now || now->peer_address() != order.peer_address() || stop.stop_requested() ||
                 BootClock::now() - progressed >= kArrivalPatience;
  return interrupted_ ? absl::CancelledError() : absl::OkStatus();
}

pb::CopyFileRequest Fetch::RequestFor(const std::string& digest) const {
  pb::CopyFileRequest request;
  request.set_cluster_id(sources_.node.view.ReadShared().cluster_id);
  request.set_sha256(digest);
  return request;
}

bool Fetch::AwaitTurn(bool from_store, size_t bytes, const std::stop_token& stop) {
  const std::optional<pb::FetchOrder> order = sources_.node.view.OrderFor(key_.id, shard_, failed_peers_);
  // A copy from a peer needs no turn, so it goes on whatever has become of the order.
  if (!order || order->peer_address().empty() != from_store) return !from_store;
  if (order->bytes_per_second() == 0) return true;
  const auto cost = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
      static_cast<double>(bytes) / static_cast<double>(order->bytes_per_second())));
  sources_.metered += cost;
  const Instant now = BootClock::now();
  turn_ = std::max(turn_, now - kLargestBurst) + cost;
  if (turn_ > now) Pause(stop, turn_ - now);
  return true;
}

absl::Status Fetch::Blame(const pb::FetchOrder& order, std::string_view name, const std::string& digest,
                          const absl::Status& failure) {
  if (interrupted_) return absl::OkStatus();
  if (!order.peer_address().empty()) {
    LOG(WARNING) << "cannot copy " << name << " from " << order.peer_address()
                 << ", so asking for another source: " << failure.message();
    failed_peers_.push_back(order.peer_address());
    if (absl::IsDataLoss(failure))
      ReportDamageToPeer(order.peer_address(), sources_.peer_tls, RequestFor(digest));
    return absl::OkStatus();
  }
  const bool damaged = absl::IsDataLoss(failure) || absl::IsNotFound(failure);
  return {failure.code(), absl::StrFormat("cannot fetch %s from the store (%s): %s%s", name, StoreKey(digest),
                                          failure.message(), damaged ? "; publish again to replace it" : "")};
}

std::string Fetch::StoreKey(const std::string& digest) const {
  return digest == key_.manifest ? StoreLayout::ManifestKey(digest) : StoreLayout::FileKey(digest);
}

bool Fetch::Wanted() const {
  const ClusterView::Snapshot heard = sources_.node.view.ReadFor(key_.id);
  return heard.Wanted(key_.id) == key_ && (!shard_ || heard.Holds(key_, *shard_));
}

void Fetch::ReportProgress() const {
  const uint64_t bytes_of_next = download_ ? download_->offset() : 0;
  const uint64_t total = TotalBytes(files_);
  sources_.node.status.SetProgress({key_.id, shard_}, total - TotalBytes(missing_) + bytes_of_next, total);
}

}  // namespace genpin
