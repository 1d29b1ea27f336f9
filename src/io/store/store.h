// The artifact store: strongly consistent objects under keys such as "default/floors/0000000007".
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "absl/time/time.h"
#include "base/file.h"

namespace genpin {

struct StoredObject {
  std::string key;
  uint64_t bytes = 0;
  absl::Time modified;  // by the store's clock
  std::string tag;      // S3's ETag, which tells apart two versions of one second
};

// Thread-safe, and every call ends in bounded time. A write is durable and whole when it returns
// OK, and may still have happened when it returns UNAVAILABLE. A missing key is NOT_FOUND.
// StoreDeadline gives calls less time.
class Store {
 public:
  using Sink = absl::FunctionRef<absl::Status(std::string_view)>;

  virtual ~Store() = default;

  // Where it is, the same however its URL is spelt. A directory's has no symbolic link, so it must be there.
  virtual absl::StatusOr<std::string> Address() = 0;

  virtual absl::StatusOr<std::string> Get(std::string_view key);
  // Streams the object from `offset` to its end. An error from `sink` stops it and is returned.
  // OUT_OF_RANGE if the object is shorter than `offset`.
  virtual absl::Status Read(std::string_view key, uint64_t offset, Sink sink) = 0;
  // Exactly those bytes. DATA_LOSS if the object ends before them.
  virtual absl::StatusOr<std::string> GetPart(std::string_view key, uint64_t offset, uint64_t bytes);
  // Every page, in key order.
  virtual absl::StatusOr<std::vector<StoredObject>> List(std::string_view prefix) = 0;

  // Create-only: ALREADY_EXISTS if the key is taken, perhaps by this call's own first try.
  virtual absl::Status Create(std::string_view key, std::string_view content) = 0;
  // FAILED_PRECONDITION if the server would overwrite. Create asks this first.
  virtual absl::Status CheckCreateOnly() { return absl::OkStatus(); }
  // Mends an object: readers see the old content or the new, and never none. A try may arrive much later, so
  // `content` must be right for good.
  virtual absl::Status Replace(std::string_view key, std::string_view content) = 0;
  // An object can be read before it is durable, and its writer may have failed in between. So whoever
  // confirms something that rests on an object that it has only read calls this first.
  virtual absl::Status Sync(std::string_view /*key*/) { return absl::OkStatus(); }
  // Streams a local file in, replacing any object under `key`. DATA_LOSS, with the store unchanged, unless
  // the bytes that were read have this SHA-256.
  virtual absl::Status Upload(std::string_view key, const Path& file, std::string_view sha256) = 0;
  // Gives the key `to` the bytes of a listed object. It may replace what is there, which must be the same.
  virtual absl::Status Copy(const StoredObject& from, std::string_view to);
  // OK if the key is already gone.
  virtual absl::Status Delete(std::string_view key) = 0;
  // The same, for a key that may be written again. False if a try had no answer, and so may yet arrive.
  virtual absl::StatusOr<bool> DeleteAndSettle(std::string_view key);
  // Frees what uploads that began before `cutoff` and never finished have left under `prefix`.
  virtual absl::Status DropAbandonedUploads(std::string_view prefix, absl::Time cutoff) = 0;
};

// A key is names joined by slashes. No name is empty or starts with a dot.
absl::Status CheckKey(std::string_view key);

// GetPart, where `read` streams the object from the part's offset.
absl::StatusOr<std::string> TakePart(std::string_view key, uint64_t bytes,
                                     absl::FunctionRef<absl::Status(Store::Sink)> read);

// Passes all of `file` to `sink`, in pieces of `piece_bytes`. Then DATA_LOSS unless they had this SHA-256.
absl::Status ReadVerified(const File& file, std::string_view sha256, uint64_t piece_bytes, Store::Sink sink);

// The directory or bucket must exist. Opening contacts nothing, so it succeeds during an outage.
// `url` is a directory, file:///directory or s3://bucket/prefix[?endpoint=URL].
absl::StatusOr<std::unique_ptr<Store>> OpenStore(std::string_view url);

}  // namespace genpin
