// Brings one shard, or a gateway's files of a generation, onto its disk, verified.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "roles/node/context.h"
#include "roles/node/files/disk_cache.h"
#include "roles/node/files/peer.h"

namespace genpin {

// Lasts for one attempt to load the generation, so that each attempt verifies every file afresh.
// Not thread-safe.
class Fetch {
 public:
  // A manifest lists every shard, so the shards that come one after another share one reading of it.
  struct RecentManifest {
    std::string file;  // its digest, the stamp of its file, and the node's count of complaints
    Instant read;
    std::shared_ptr<const pb::Manifest> content;
  };
  // For one thread at a time.
  struct Sources {
    NodeContext& node;
    const DiskCache& cache;
    TlsContext peer_tls;
    mutable std::map<uint64_t, RecentManifest> manifests;  // by generation
    mutable Duration metered{};  // what all fetched bytes take at their orders' rates
  };

  // `shard` is none on a gateway. `sources` must outlive the fetch.
  Fetch(const Sources& sources, GenerationKey key, std::optional<uint32_t> shard)
      : sources_(sources), key_(std::move(key)), shard_(shard) {}

  // Verifies what is on the disk already, and reports damage. Call first. If every file `was_there`, one
  // that is missing counts as damage too.
  absl::Status Begin(bool was_there = false);
  bool complete() const { return manifest_ && missing_.empty(); }
  // From then on, the generation holds all of its files that are on the disk.
  bool has_manifest() const { return manifest_ != nullptr; }
  const pb::Manifest& manifest() const { return *manifest_; }
  uint64_t items() const { return manifest_ ? manifest_->index().items() : 0; }
  float mean_recall() const { return manifest_ ? manifest_->calibration().settings().mean_recall() : 0; }
  // Of the manifest and of this node's files.
  std::vector<std::string> Digests() const;
  const std::vector<std::string>& failed_peers() const { return failed_peers_; }

  // Fetches the manifest, or else the files. OK need not mean that they have arrived: the order may have
  // been withdrawn, or the peer may have failed. An error is the store's or the disk's.
  absl::Status Continue(const pb::FetchOrder& order, const std::stop_token& stop);

  // Needs complete().
  absl::StatusOr<LocalGeneration> Finish() const;

 private:
  // Fails if that cannot be told.
  absl::Status NoteIfDamaged(std::string_view name, const absl::Status& verified) const;
  std::string ManifestFile() const;
  absl::Status ReadManifest(std::string_view json);
  absl::Status FindFiles(std::shared_ptr<const pb::Manifest> shared);
  absl::Status FetchManifest(const pb::FetchOrder& order, const std::stop_token& stop);
  absl::Status FetchFile(const pb::FetchOrder& order, const std::stop_token& stop);
  absl::Status OpenNextDownload();
  absl::Status Stream(const pb::FetchOrder& order, const std::string& digest, uint64_t offset,
                      const std::stop_token& stop, Store::Sink sink);
  absl::Status FollowArrival(const pb::FetchOrder& order, Instant progressed, bool has_more,
                             const std::stop_token& stop);
  pb::CopyFileRequest RequestFor(const std::string& digest) const;
  // Keeps to the order's rate. False if the order has been withdrawn.
  bool AwaitTurn(bool from_store, size_t bytes, const std::stop_token& stop);
  absl::Status Blame(const pb::FetchOrder& order, std::string_view name, const std::string& digest,
                     const absl::Status& failure);
  std::string StoreKey(const std::string& digest) const;
  bool Wanted() const;
  void ReportProgress() const;

  const Sources& sources_;
  const GenerationKey key_;
  const std::optional<uint32_t> shard_;
  std::shared_ptr<const pb::Manifest> manifest_;
  std::vector<pb::FileRef> files_;
  std::vector<pb::FileRef> missing_;
  // Of the last missing file. Resuming hashes all that has arrived, so it is opened before an order is
  // asked for and kept between orders: the controller withdraws one from a reader that stands still. One that
  // has nothing yet is not kept, as thousands may wait.
  std::optional<Download> download_;
  std::vector<std::string> failed_peers_;
  Instant turn_;  // when the bytes read from the store so far are paid for
  bool was_there_ = false;
  bool interrupted_ = false;  // the last stream was stopped from this end
  bool passed_on_ = false;    // it had bytes that the peer had not verified yet
};

}  // namespace genpin
