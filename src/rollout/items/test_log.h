// An item log in memory, whose leader takes a step whenever a client sleeps.
#pragma once

#include "absl/log/check.h"
#include "rollout/items/item_client.h"
#include "rollout/items/item_writer.h"
#include "testing/memory_etcd.h"
#include "testing/memory_store.h"

namespace genpin {

class TestLog final : public Environment {
 public:
  Instant Now() override { return now; }
  void Sleep(Duration /*duration*/) override {
    CHECK_OK(writer_.Step({}, [](const pb::ItemChange&) { return absl::OkStatus(); }));
  }
  uint64_t Random() override { return ++draws_; }

  // Gives `count` ids from `first` on this value. With a run, it adds them. Returns the position.
  uint64_t Write(std::string_view run, int64_t first, int count, std::string_view attribute, int64_t value) {
    pb::ItemChange change;
    change.set_training_run(run);
    change.set_dim(run.empty() ? 0 : 1);
    pb::ItemBatch& batch = *change.add_batches();
    for (int i = 0; i < count; ++i) batch.add_ids(first + i);
    batch.mutable_vectors()->Resize(run.empty() ? 0 : count, 0);
    pb::ItemColumn& column = *batch.add_columns();
    column.mutable_attribute()->set_name(attribute);
    column.mutable_attribute()->set_type(pb::Attribute::INT64);
    column.mutable_values()->Resize(count, value);
    return ItemClient(etcd, log.catalog(), *this).Append(change, Instant::max()).value();
  }
  pb::ItemLogHead Head() { return log.ReadHead(etcd).value(); }

  Instant now;
  MemoryEtcd etcd;
  MemoryStore store{absl::UnixEpoch};
  const ItemLog log{StoreLayout(store)};

 private:
  uint64_t draws_ = 0;
  ItemWriter writer_{etcd, log.catalog(), *this};
};

}  // namespace genpin
