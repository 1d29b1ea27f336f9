#include "roles/controller/items/item_duties.h"

#include <gmock/gmock.h>

#include "roles/controller/upkeep/founding.h"
#include "rollout/items/item_client.h"
#include "rollout/items/test_items.h"
#include "testing/memory_etcd.h"

namespace genpin {
namespace {

TEST(ItemDuties, NoChangeIsConfirmedWhileAReplicaWouldIgnoreTheLog) {
  const Path directory = Path(testing::TempDir()) / absl::StrCat("duties-", RealEnvironment().Random());
  std::filesystem::create_directories(directory);
  const auto store = OpenStore(directory.string()).value();
  const StoreLayout catalog(*store);
  MemoryEtcd etcd;
  ASSERT_EQ(EnsureCluster(etcd, catalog, RealEnvironment(), 1, 1), absl::OkStatus());
  const auto state = std::make_shared<ClusterState>();
  state->record = NewRecord(catalog.ReadConfig().value());
  state->record->set_format(kControlFormat);
  state->nodes["of 0.5.0"].mutable_member()->set_role(pb::REPLICA);
  {
    const ItemDuties duties(etcd, catalog, [&] { return state; });
    for (const char* run : {"a", ""}) {
      const auto position = ItemClient(etcd, catalog, RealEnvironment())
                                .Append(NumberedChange(run, 1), BootClock::now() + std::chrono::minutes(2));
      EXPECT_THAT(position.status().message(), testing::HasSubstr("finish the upgrade"));
    }
  }
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace genpin
