// The little of etcd that genpin needs: transactions, leases and watches.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/clock.h"
#include "io/tls/security.h"

namespace genpin {

using KeyValues = std::map<std::string, std::string, std::less<>>;

// Wherever keys are read or watched, one that ends in '/' stands for all keys under it.
class Etcd {
 public:
  // A key and its value. No value means that the key is absent.
  struct Entry {
    std::string key;
    std::optional<std::string> value;
    int64_t lease = 0;     // for writes: the key goes when this lease ends
    int64_t revision = 0;  // from a watch: when the change was made
  };

  // Atomic. If all of `expect` holds, `writes` happen. Then `reads` happen either way. However
  // many keys they cover, all are read at one revision. One that only reads works while etcd is full.
  struct Transaction {
    std::vector<Entry> expect;
    std::vector<Entry> writes;
    std::vector<std::string> reads;
  };
  static constexpr size_t kMaxOperations = 128;  // etcd's default limit on one transaction

  struct Result {
    bool applied = false;
    int64_t revision = 0;
    KeyValues values;
    int64_t last_write = 0;  // the revision of the newest of `values`

    std::optional<std::string> Find(std::string_view key) const {
      const auto found = values.find(key);
      return found == values.end() ? std::nullopt : std::optional(found->second);
    }
  };

  virtual ~Etcd() = default;

  // Calls are thread-safe, and try one member after another until `timeout`. A write that fails may
  // have happened, and one that is not `applied` may have lost to its own first attempt.
  // NOT_FOUND means that a lease has ended, and RESOURCE_EXHAUSTED that etcd is full, or a reply too large.
  virtual absl::StatusOr<Result> Run(const Transaction& transaction, Duration timeout) = 0;
  virtual absl::StatusOr<int64_t> GrantLease(std::chrono::seconds life, Duration timeout) = 0;
  virtual absl::Status KeepAlive(int64_t lease, Duration timeout) = 0;
  virtual absl::Status RevokeLease(int64_t lease, Duration timeout) = 0;
  // Why etcd refuses writes, if it does, in words for an operator. Reads and leases show nothing of it.
  virtual absl::StatusOr<std::vector<std::string>> Alarms(Duration /*timeout*/) {
    return std::vector<std::string>();
  }
  // The names of the members that take no part now, while most do.
  virtual absl::StatusOr<std::vector<std::string>> AbsentMembers(Duration /*timeout*/) {
    return std::vector<std::string>();
  }

  // Reports changes to `keys` after `revision`. Returns after `duration`, on `stop`, or as soon as
  // the member fails: then read afresh. EtcdMirror does all this. Only the changes under one of `keys` come
  // in the order of their revisions.
  virtual void Watch(const std::vector<std::string>& keys, int64_t revision, Duration duration,
                     std::stop_token stop, absl::FunctionRef<void(std::vector<Entry>)> changed) = 0;
};

// `members` are host:port. Connects on first use.
absl::StatusOr<std::unique_ptr<Etcd>> OpenEtcd(const std::vector<std::string>& members,
                                               const Security& security);

}  // namespace genpin
