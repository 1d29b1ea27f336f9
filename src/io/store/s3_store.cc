#include "io/store/s3_store.h"

#include <aws/core/utils/HashingUtils.h>
#include <aws/s3/model/AbortMultipartUploadRequest.h>
#include <aws/s3/model/CompleteMultipartUploadRequest.h>
#include <aws/s3/model/CreateBucketRequest.h>
#include <aws/s3/model/CreateMultipartUploadRequest.h>
#include <aws/s3/model/DeleteObjectRequest.h>
#include <aws/s3/model/GetObjectRequest.h>
#include <aws/s3/model/HeadObjectRequest.h>
#include <aws/s3/model/ListMultipartUploadsRequest.h>
#include <aws/s3/model/ListObjectsV2Request.h>
#include <aws/s3/model/PutObjectRequest.h>
#include <aws/s3/model/UploadPartRequest.h>
#include <fcntl.h>

#include <algorithm>
#include <atomic>
#include <sstream>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/sha256.h"
#include "base/status.h"
#include "base/text.h"
#include "io/store/in_flight.h"
#include "io/store/s3_client.h"

namespace genpin {
namespace {

namespace model = Aws::S3::Model;

// Objects are read in pieces and written in parts, each a request of its own that is retried alone. So memory
// is constant, and a reader that pauses to keep under the rate cap holds no request open.
constexpr uint64_t kPieceBytes = 4 << 20;
constexpr uint64_t kPartBytes = 8 << 20;
// For each read, and shared by the uploads, of which each gets at least one. With a single request, the link
// would idle while the server seeks and while we hash.
constexpr size_t kRequestsAtOnce = 4;
constexpr uint64_t kMostParts = 10000;  // S3's limit
// No key starts with a dot, so this is out of everyone's way.
constexpr std::string_view kCreateOnlyProbe = ".create-only-check";
constexpr std::string_view kOtherRange = "did not arrive as the range that was asked for";

absl::Time TimeOf(const Aws::Utils::DateTime& time) { return absl::FromUnixMillis(time.Millis()); }

// A bucket with Object Lock refuses a write that has no checksum, and this is the one that every server
// knows.
template <typename Request>
void SetContent(Request& request, std::string bytes) {
  request.SetContentMD5(
      Aws::Utils::HashingUtils::Base64Encode(Aws::Utils::HashingUtils::CalculateMD5(bytes)));
  request.SetBody(std::make_shared<std::stringstream>(std::move(bytes)));
}

Aws::S3::S3Error UnconfirmedWrite() {
  return OwnError("the reply does not confirm the write, and may be a proxy's");
}

template <typename Request>
Request& Rewound(Request& request) {
  request.GetBody()->clear();
  request.GetBody()->seekg(0);
  return request;
}

template <typename Outcome>
Outcome WithETag(Outcome outcome) {
  if (outcome.IsSuccess() && outcome.GetResult().GetETag().empty()) return UnconfirmedWrite();
  return outcome;
}

template <typename Outcome>
bool IsGone(const Outcome& outcome) {
  return !outcome.IsSuccess() && outcome.GetError().GetErrorType() == Aws::S3::S3Errors::NO_SUCH_UPLOAD;
}

struct Piece {
  std::string content;
  std::string tag;
  uint64_t object_bytes = 0;
};

class S3Store final : public Store {
 public:
  explicit S3Store(S3Location location, bool shows_hidden = false)
      : location_(std::move(location)), shows_hidden_(shows_hidden), client_(MakeS3Client(location_)) {}

  absl::StatusOr<std::string> Address() override {
    const std::string endpoint = absl::AsciiStrToLower(absl::StripSuffix(location_.endpoint, "/"));
    const std::string path = absl::StrCat(location_.bucket, "/", location_.prefix);
    return ValidUtf8(
        absl::StrCat("s3://", absl::StripSuffix(path, "/"), endpoint.empty() ? "" : "?endpoint=", endpoint));
  }

  absl::Status Read(std::string_view key, uint64_t offset, Sink sink) override {
    return ReadInPieces(key, offset, UINT64_MAX, kPieceBytes, sink);
  }

  absl::StatusOr<std::string> GetPart(std::string_view key, uint64_t offset, uint64_t bytes) override {
    const uint64_t end = offset + std::min(bytes, UINT64_MAX - offset);
    return TakePart(key, bytes, [&](Sink sink) { return ReadInPieces(key, offset, end, kPieceBytes, sink); });
  }

  absl::StatusOr<std::vector<StoredObject>> List(std::string_view prefix) override {
    model::ListObjectsV2Request request;
    request.WithBucket(location_.bucket).WithPrefix(FullKey(prefix));
    std::vector<StoredObject> objects;
    for (;;) {
      const auto outcome = Retry([&] { return client_->ListObjectsV2(request); });
      RETURN_IF_ERROR(StatusOf(outcome, "list", prefix));
      const model::ListObjectsV2Result& page = outcome.GetResult();
      // The SDK reads any other well-formed reply, such as a proxy's, as an empty page.
      if (page.GetName().empty()) return Unusable(prefix, "was not answered with a listing");
      for (const model::Object& object : page.GetContents()) {
        std::string key = ShortKey(object.GetKey());
        if (!CheckReadable(key).ok()) continue;
        objects.push_back({.key = std::move(key),
                           .bytes = static_cast<uint64_t>(object.GetSize()),
                           .modified = TimeOf(object.GetLastModified()),
                           .tag = object.GetETag()});
      }
      if (!page.GetIsTruncated()) break;
      if (page.GetNextContinuationToken() == request.GetContinuationToken()) {
        return Unusable(prefix, "has a listing that does not advance");
      }
      request.SetContinuationToken(page.GetNextContinuationToken());
    }
    std::ranges::sort(objects, {}, &StoredObject::key);  // not every server's listing is in order
    return objects;
  }

  absl::Status Create(std::string_view key, std::string_view content) override {
    RETURN_IF_ERROR(CheckKey(key));
    RETURN_IF_ERROR(CheckCreateOnly());
    return PutIfAbsent(key, content);
  }

  // Some S3 servers ignore If-None-Match, and would give one generation id to two publishers.
  absl::Status CheckCreateOnly() override {
    for (int attempt = 0; attempt < 2 && !create_only_; ++attempt) {
      const absl::Status status = PutIfAbsent(kCreateOnlyProbe, "genpin\n");
      if (!absl::IsAlreadyExists(status)) RETURN_IF_ERROR(status);
      if (!status.ok()) create_only_ = true;
    }
    if (create_only_) return absl::OkStatus();
    return absl::FailedPreconditionError(
        absl::StrCat(Url(""), " overwrote an object despite If-None-Match, so generation ids could be used ",
                     "twice; use a server that honours conditional writes"));
  }

  absl::Status Replace(std::string_view key, std::string_view content) override {
    RETURN_IF_ERROR(CheckKey(key));
    return StatusOf(Put(key, RequestFor<model::PutObjectRequest>(key), std::string(content)), "write", key);
  }

  absl::Status Upload(std::string_view key, const Path& path, std::string_view sha256) override {
    RETURN_IF_ERROR(CheckKey(key));
    ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY));
    ASSIGN_OR_RETURN(const uint64_t size, file.Size());
    if (size <= kPartBytes) {
      std::string content;
      RETURN_IF_ERROR(ReadVerified(file, sha256, kPartBytes, [&](std::string_view piece) {
        content.append(piece);
        return absl::OkStatus();
      }));
      return Replace(key, content);
    }
    const uint64_t part_bytes = std::max(kPartBytes, (size / kMostParts) + 1);
    return UploadInParts(key, sha256,
                         [&](Sink sink) { return ReadVerified(file, sha256, part_bytes, sink); });
  }

  absl::Status Copy(const StoredObject& from, std::string_view to) override {
    if (from.bytes <= kPartBytes) return Store::Copy(from, to);
    RETURN_IF_ERROR(CheckKey(to));
    return UploadInParts(to, /*sha256=*/"",
                         [&](Sink sink) { return ReadInPieces(from.key, 0, UINT64_MAX, kPartBytes, sink); });
  }

  absl::Status Delete(std::string_view key) override { return DeleteAndSettle(key).status(); }

  absl::StatusOr<bool> DeleteAndSettle(std::string_view key) override {
    RETURN_IF_ERROR(CheckKey(key));
    const auto request = RequestFor<model::DeleteObjectRequest>(key);
    bool settled = true;
    const auto attempt = [&] {
      auto outcome = client_->DeleteObject(request);
      // Any other error may be a proxy's, which has given up waiting.
      if (!outcome.IsSuccess() && !IsThrottling(outcome.GetError())) settled = false;
      return outcome;
    };
    RETURN_IF_ERROR(StatusOf(Retry(attempt), "delete", key));
    return settled;
  }

  absl::Status DropAbandonedUploads(std::string_view prefix, absl::Time cutoff) override {
    model::ListMultipartUploadsRequest request;
    request.WithBucket(location_.bucket);  // Given a prefix, MinIO lists only the key that equals it.
    for (;;) {
      const auto outcome = Retry([&] { return client_->ListMultipartUploads(request); });
      RETURN_IF_ERROR(StatusOf(outcome, "list the uploads under", prefix));
      const model::ListMultipartUploadsResult& page = outcome.GetResult();
      for (const model::MultipartUpload& upload : page.GetUploads()) {
        if (!upload.GetKey().starts_with(FullKey(prefix))) continue;
        // An upload of unknown age may be in progress.
        if (!upload.InitiatedHasBeenSet() || TimeOf(upload.GetInitiated()) >= cutoff) continue;
        RETURN_IF_ERROR(AbortUpload(ShortKey(upload.GetKey()), upload.GetUploadId()));
      }
      if (!page.GetIsTruncated() || page.GetNextUploadIdMarker() == request.GetUploadIdMarker()) break;
      request.WithKeyMarker(page.GetNextKeyMarker()).WithUploadIdMarker(page.GetNextUploadIdMarker());
    }
    return absl::OkStatus();
  }

  absl::Status Prepare() {
    const auto outcome = Retry(
        [&] { return client_->CreateBucket(model::CreateBucketRequest().WithBucket(location_.bucket)); });
    if (outcome.IsSuccess() ||
        outcome.GetError().GetResponseCode() == Aws::Http::HttpResponseCode::CONFLICT) {
      return CheckCreateOnly();
    }
    return StatusOf(outcome, "create", "");
  }

 private:
  std::string FullKey(std::string_view key) const { return absl::StrCat(location_.prefix, key); }
  std::string ShortKey(std::string_view full) const {
    return std::string(absl::StripPrefix(full, location_.prefix));
  }
  std::string Url(std::string_view key) const {
    return absl::StrCat("s3://", location_.bucket, "/", FullKey(key));
  }

  template <typename Request>
  Request RequestFor(std::string_view key) const {
    return Request().WithBucket(location_.bucket).WithKey(FullKey(key));
  }

  template <typename Outcome>
  absl::Status StatusOf(const Outcome& outcome, std::string_view action, std::string_view key) const {
    if (outcome.IsSuccess()) return absl::OkStatus();
    return S3Failure(absl::StrCat(action, " ", Url(key)), outcome.GetError());
  }

  absl::Status Unusable(std::string_view key, std::string_view what) const {
    return absl::UnavailableError(absl::StrCat(Url(key), " ", what));
  }

  // The piece that starts at `offset`. It is empty if the object ends there.
  absl::StatusOr<Piece> ReadPiece(std::string_view key, uint64_t offset, uint64_t wanted) const {
    auto request = RequestFor<model::GetObjectRequest>(key);
    request.SetRange(absl::StrCat("bytes=", offset, "-", offset + wanted - 1));
    request.SetResponseStreamFactory([] { return Aws::New<std::stringstream>("piece"); });
    const auto outcome = Retry([&] { return client_->GetObject(request); });
    const absl::Status status = StatusOf(outcome, "read", key);
    if (absl::IsOutOfRange(status) || (status.ok() && outcome.GetResult().GetContentLength() == 0)) {
      RETURN_IF_ERROR(CheckEndsAt(key, offset));
      return Piece{.object_bytes = offset};
    }
    RETURN_IF_ERROR(status);

    const model::GetObjectResult& result = outcome.GetResult();
    Piece piece{.content = std::move(dynamic_cast<std::stringstream&>(result.GetBody())).str(),
                .tag = result.GetETag()};
    const std::string_view range = result.GetContentRange();  // "bytes FIRST-LAST/SIZE"
    if (!range.starts_with(absl::StrCat("bytes ", offset, "-", offset + piece.content.size() - 1, "/")) ||
        !absl::SimpleAtoi(range.substr(range.rfind('/') + 1), &piece.object_bytes)) {
      return Unusable(key, kOtherRange);
    }
    return piece;
  }

  // Up to `end`, or to the object's if that comes first.
  absl::Status ReadInPieces(std::string_view key, uint64_t offset, uint64_t end, uint64_t piece_bytes,
                            Sink sink) const {
    RETURN_IF_ERROR(CheckReadable(key));
    ASSIGN_OR_RETURN(Piece piece, ReadPiece(key, offset, std::min(piece_bytes, end - offset)));
    if (piece.content.empty()) return absl::OkStatus();
    const auto version = std::pair(piece.tag, piece.object_bytes);
    end = std::min(end, piece.object_bytes);
    InFlight<absl::StatusOr<Piece>> ahead;
    const uint64_t step = piece.content.size();  // the server has the last word
    for (uint64_t next = offset + step;;) {
      for (; next < end && ahead.size() + 1 < kRequestsAtOnce; next += step)
        ahead.Start([=, this] { return ReadPiece(key, next, std::min(step, end - next)); });
      RETURN_IF_ERROR(sink(piece.content));
      if (ahead.empty()) return absl::OkStatus();
      ASSIGN_OR_RETURN(piece, ahead.TakeOldest());
      if (std::pair(piece.tag, piece.object_bytes) != version)
        return Unusable(key, "was replaced while it was read");
      offset += step;
      if (piece.content.size() != std::min(step, end - offset)) return Unusable(key, kOtherRange);
    }
  }

  // S3 refuses a range that starts at the very end, just as one that starts beyond it.
  absl::Status CheckEndsAt(std::string_view key, uint64_t offset) const {
    const auto outcome =
        Retry([&] { return client_->HeadObject(RequestFor<model::HeadObjectRequest>(key)); });
    RETURN_IF_ERROR(StatusOf(outcome, "measure", key));
    if (outcome.GetResult().GetETag().empty()) return Unusable(key, "was not answered with an object");
    const auto size = static_cast<uint64_t>(outcome.GetResult().GetContentLength());
    if (size > offset) return Unusable(key, "arrived without its content");
    if (size < offset) return absl::OutOfRangeError(absl::StrCat(Url(key), " ends before ", offset));
    return absl::OkStatus();
  }

  absl::Status PutIfAbsent(std::string_view key, std::string_view content) const {
    auto request = RequestFor<model::PutObjectRequest>(key);
    request.SetIfNoneMatch("*");
    return StatusOf(Put(key, std::move(request), std::string(content)), "create", key);
  }

  // A proxy's page may come with status 200, and with an ETag too. An object's is the MD5 of its content,
  // unless the bucket encrypts it.
  model::PutObjectOutcome Put(std::string_view key, model::PutObjectRequest request,
                              std::string content) const {
    using Hashing = Aws::Utils::HashingUtils;
    const int64_t size = std::ssize(content);
    SetContent(request, std::move(content));
    const std::string md5 = Hashing::HexEncode(Hashing::Base64Decode(request.GetContentMD5()));
    const auto confirms = [&](const std::string& tag) {
      if (tag.empty()) return false;
      if (absl::StrContainsIgnoreCase(tag, md5)) return true;
      const auto stored = client_->HeadObject(RequestFor<model::HeadObjectRequest>(key));
      return stored.IsSuccess() && stored.GetResult().GetETag() == tag &&
             stored.GetResult().GetContentLength() == size;
    };
    return Retry([&]() -> model::PutObjectOutcome {
      auto outcome = client_->PutObject(Rewound(request));
      if (outcome.IsSuccess() && !confirms(outcome.GetResult().GetETag())) return UnconfirmedWrite();
      return outcome;
    });
  }

  // Passes each part in turn to its argument.
  using Parts = absl::FunctionRef<absl::Status(Sink)>;

  // Without a `sha256`, an upload whose last reply is lost counts as failed.
  absl::Status UploadInParts(std::string_view key, std::string_view sha256, Parts source) {
    const auto begun = Retry([&]() -> model::CreateMultipartUploadOutcome {
      auto outcome = client_->CreateMultipartUpload(RequestFor<model::CreateMultipartUploadRequest>(key));
      if (outcome.IsSuccess() && outcome.GetResult().GetUploadId().empty()) return UnconfirmedWrite();
      return outcome;
    });
    RETURN_IF_ERROR(StatusOf(begun, "write", key));
    const std::string& upload = begun.GetResult().GetUploadId();
    const absl::Status status = UploadParts(key, upload, sha256, source);
    if (!status.ok()) AbortUpload(key, upload).IgnoreError();  // clean-up drops it otherwise
    return status;
  }

  absl::StatusOr<model::CompletedPart> SendPart(std::string_view key,
                                                model::UploadPartRequest& request) const {
    const auto outcome = Retry([&] { return WithETag(client_->UploadPart(Rewound(request))); });
    RETURN_IF_ERROR(StatusOf(outcome, "write", key));
    return model::CompletedPart()
        .WithPartNumber(request.GetPartNumber())
        .WithETag(outcome.GetResult().GetETag());
  }

  absl::Status UploadParts(std::string_view key, const std::string& upload, std::string_view sha256,
                           Parts source) {
    ++uploads_;
    const absl::Cleanup leave = [this] { --uploads_; };
    model::CompletedMultipartUpload parts;
    InFlight<absl::StatusOr<model::CompletedPart>> sent;
    const auto await_all_but = [&](size_t left) -> absl::Status {
      while (sent.size() > left) {
        ASSIGN_OR_RETURN(model::CompletedPart part, sent.TakeOldest());
        parts.AddParts(std::move(part));
      }
      return absl::OkStatus();
    };
    int count = 0;
    RETURN_IF_ERROR(source([&](std::string_view part) {
      const auto request = std::make_shared<model::UploadPartRequest>(
          RequestFor<model::UploadPartRequest>(key).WithUploadId(upload).WithPartNumber(++count));
      SetContent(*request, std::string(part));
      sent.Start([this, key, request] { return SendPart(key, *request); });
      return await_all_but((kRequestsAtOnce - 1) / uploads_);
    }));
    RETURN_IF_ERROR(await_all_but(0));
    auto request = RequestFor<model::CompleteMultipartUploadRequest>(key);
    request.WithUploadId(upload).WithMultipartUpload(parts);
    const auto outcome = Retry([&] { return WithETag(client_->CompleteMultipartUpload(request)); });
    // The upload is gone if an earlier try, whose reply was lost, completed it.
    return IsGone(outcome) && Holds(key, sha256) ? absl::OkStatus() : StatusOf(outcome, "write", key);
  }

  bool Holds(std::string_view key, std::string_view sha256) {
    Sha256 hash;
    const absl::Status read = Read(key, 0, [&](std::string_view piece) {
      hash.Update(piece);
      return absl::OkStatus();
    });
    return read.ok() && hash.Finish() == sha256;
  }

  absl::Status AbortUpload(std::string_view key, const std::string& upload) const {
    const auto request = RequestFor<model::AbortMultipartUploadRequest>(key).WithUploadId(upload);
    const auto outcome = Retry([&] { return client_->AbortMultipartUpload(request); });
    return IsGone(outcome) ? absl::OkStatus() : StatusOf(outcome, "drop an upload of", key);
  }

  absl::Status CheckReadable(std::string_view key) const {
    if (!shows_hidden_) return CheckKey(key);
    for (const std::string_view name : absl::StrSplit(key, '/'))
      RETURN_IF_ERROR(CheckKey(absl::StripPrefix(name, ".")));
    return absl::OkStatus();
  }

  const S3Location location_;
  const bool shows_hidden_;
  const std::unique_ptr<Aws::S3::S3Client> client_;
  std::atomic<size_t> uploads_ = 0;        // those in parts that are under way
  std::atomic<bool> create_only_ = false;  // once proven. Under a lock, a call could outwait its deadline.
};

}  // namespace

absl::StatusOr<std::unique_ptr<Store>> OpenS3Store(std::string_view url) {
  ASSIGN_OR_RETURN(S3Location location, S3Location::Parse(url));
  return std::make_unique<S3Store>(std::move(location));
}

absl::StatusOr<std::unique_ptr<Store>> OpenS3Inputs(std::string_view url) {
  ASSIGN_OR_RETURN(S3Location location, S3Location::Parse(url));
  return std::make_unique<S3Store>(std::move(location), /*shows_hidden=*/true);
}

absl::Status PrepareS3Bucket(std::string_view url) {
  ASSIGN_OR_RETURN(S3Location location, S3Location::Parse(url));
  return S3Store(std::move(location)).Prepare();
}

}  // namespace genpin
