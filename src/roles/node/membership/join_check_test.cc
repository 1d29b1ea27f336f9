#include "roles/node/membership/join_check.h"

#include <gmock/gmock.h>

#include "base/sha256.h"
#include "rollout/record/record.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr Instant kStart(1h);
const absl::Status kAway = absl::UnavailableError("away");
const absl::Status kEmpty = absl::NotFoundError("empty");

pb::ClusterConfig Of(const std::string& cluster) {
  pb::ClusterConfig config;
  config.set_cluster_id(cluster);
  return config;
}

// etcd holds the cluster "first", whose controllers use "s3://first".
std::string Verdict(JoinCheck& check, Instant now) {
  const absl::StatusOr<bool> may = check.MayJoin(NewRecord(Of("first")), Sha256Of("s3://first"), now);
  if (!may.ok()) return std::string(may.status().message());
  return *may ? "joins" : "waits";
}

std::string Verdict(const std::string& remembered, const std::string& url,
                    const absl::StatusOr<pb::ClusterConfig>& stored) {
  JoinCheck check(remembered, url);
  EXPECT_EQ(Verdict(check, kStart), "waits");
  check.HearStore(stored, kStart);
  return Verdict(check, kStart);
}

TEST(JoinCheck, AStoreThatNamesAClusterDecides) {
  EXPECT_EQ(Verdict("", "s3://other-spelling", Of("first")), "joins");
  EXPECT_THAT(Verdict("first", "s3://first", Of("second")), HasSubstr("an etcd of its own"));
}

TEST(JoinCheck, AnEmptyStoreKeepsOutAllButKnownNodes) {
  EXPECT_THAT(Verdict("", "s3://first", kEmpty), HasSubstr("an etcd of its own"));
  EXPECT_EQ(Verdict("first", "/not/mounted", kEmpty), "joins");
}

TEST(JoinCheck, InAnOutageTheDiskOrTheStoresAddressVouches) {
  EXPECT_EQ(Verdict("first", "s3://other-spelling", kAway), "joins");
  EXPECT_EQ(Verdict("", "s3://first", kAway), "joins");
  EXPECT_THAT(Verdict("", "s3://second", kAway), HasSubstr("an etcd of its own"));
}

TEST(JoinCheck, AStoreThatHangsIsAway) {
  JoinCheck known("first", "s3://first");
  JoinCheck stranger("", "s3://second");
  EXPECT_EQ(Verdict(known, kStart), "waits");
  EXPECT_EQ(Verdict(stranger, kStart), "waits");
  EXPECT_EQ(Verdict(known, kStart + JoinCheck::kStorePatience), "joins");
  EXPECT_THAT(Verdict(stranger, kStart + 1h), HasSubstr("an etcd of its own"));
}

TEST(JoinCheck, AReadingFromBeforeTheFoundingIsNotHeldAgainstANode) {
  JoinCheck check("", "s3://first");
  EXPECT_EQ(Verdict(check, kStart), "waits");
  check.HearStore(kEmpty, kStart - 1ms);
  EXPECT_EQ(Verdict(check, kStart + 1ms), "waits");
}

}  // namespace
}  // namespace genpin
