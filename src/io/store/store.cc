#include "io/store/store.h"

#include "absl/strings/match.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/content_check.h"
#include "base/pieces.h"
#include "base/status.h"
#include "io/store/directory_store.h"
#include "io/store/s3_store.h"

namespace genpin {

absl::StatusOr<std::string> Store::Get(std::string_view key) {
  std::string content;
  RETURN_IF_ERROR(Read(key, 0, [&](std::string_view chunk) {
    content.append(chunk);
    return absl::OkStatus();
  }));
  return content;
}

absl::StatusOr<std::string> Store::GetPart(std::string_view key, uint64_t offset, uint64_t bytes) {
  return TakePart(key, bytes, [&](Sink sink) { return Read(key, offset, sink); });
}

absl::Status Store::Copy(const StoredObject& from, std::string_view to) {
  ASSIGN_OR_RETURN(const std::string content, Get(from.key));
  const absl::Status status = Create(to, content);
  return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

absl::StatusOr<bool> Store::DeleteAndSettle(std::string_view key) {
  RETURN_IF_ERROR(Delete(key));
  return true;
}

absl::Status CheckKey(std::string_view key) {
  for (const std::string_view part : absl::StrSplit(key, '/')) {
    if (part.empty() || part.starts_with('.') || absl::StrContains(part, '\0')) {
      return absl::InvalidArgumentError(absl::StrCat("'", key, "' is not a valid key in the store"));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> TakePart(std::string_view key, uint64_t bytes,
                                     absl::FunctionRef<absl::Status(Store::Sink)> read) {
  std::string part;
  if (bytes == 0) return part;
  const absl::Status status = read([&](std::string_view piece) {
    part += piece.substr(0, bytes - part.size());
    return part.size() < bytes ? absl::OkStatus() : absl::CancelledError("that is enough");
  });
  if (part.size() == bytes) return part;
  return status.ok() || absl::IsOutOfRange(status) ? absl::DataLossError(absl::StrCat(key, " is truncated"))
                                                   : status;
}

absl::Status ReadVerified(const File& file, std::string_view sha256, uint64_t piece_bytes, Store::Sink sink) {
  ContentCheck check(sha256);
  RETURN_IF_ERROR(ReadPieces(file, 0, piece_bytes, [&](std::string_view piece) {
    check.Update(piece);
    return sink(piece);
  }));
  if (check.Matches()) return absl::OkStatus();
  return absl::DataLossError("it has changed since it was checked; give each export a directory of its own");
}

absl::StatusOr<std::unique_ptr<Store>> OpenStore(std::string_view url) {
  if (url.starts_with("s3://")) return OpenS3Store(url);
  if (url.empty() || (!absl::ConsumePrefix(&url, "file://") && absl::StrContains(url, "://"))) {
    return absl::InvalidArgumentError("a store is a directory, file:///directory or s3://bucket/prefix");
  }
  return OpenDirectoryStore(url);
}

}  // namespace genpin
