// Draws writes, sound and lagging exports, trims and rollbacks in two models. It works out from its own
// record of the writes what each generation serves, and checks the invariant of lost_writes.h both ways.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "commands/publish/test_warehouse.h"
#include "rollout/items/item_gap.h"
#include "rollout/items/unmended_writes.h"

namespace genpin {
namespace {

constexpr const char* kModels[] = {"default", "wide"};
constexpr const char* kAttributes[] = {"age", "region"};

using Key = std::pair<int64_t, std::string>;  // the attribute is empty for an upload
using Counts = std::map<std::string, int>;

class Drawing {
 public:
  Drawing(unsigned seed, Counts& counts) : random_(seed), counts_(counts) {
    while (next_id_ < 4) world_.table[next_id_++] = {{"age", 0}, {"region", 0}};
    for (const char* model : kModels) CutOver(world_.Build(world_.TakeSnapshot(), model, model));
  }

  void Step() {
    world_.passed += absl::Seconds(2 + Below(Below(4) == 0 ? 3000 : 100));
    snapshots_.push_back(world_.TakeSnapshot());
    world_.passed += absl::Seconds(2);
    const char* const model = kModels[Below(2)];
    const size_t event = Below(100);
    if (event < 20) return Upload(next_id_++);
    if (event < 50)
      return Change({Below(next_id_ + 2), kAttributes[Below(2)]}, static_cast<int64_t>(Below(3)));
    if (event < 58) return EditWarehouseAlone();
    if (event < 61) return TakeDown(static_cast<int64_t>(Below(next_id_)));
    if (event < 68) return world_.PackAndTrim();
    if (event < 71) return world_.ChangeLeader();
    if (event < 77) return RollBack(ModelName::Parse(model).value());
    Publish(model);
  }

 private:
  struct Write {
    uint64_t position = 0;
    int64_t value = 0;
  };
  struct Addition {
    std::string run;
    int64_t id;
    uint64_t position;
  };

  size_t Below(size_t bound) { return random_() % bound; }
  const Export& Serving(const ModelName& model) { return world_.served[model][0]; }

  void Add(const std::string& run, int64_t id) { additions_.push_back({run, id, world_.Add(run, id)}); }

  // The warehouse has each write before the cluster does.
  void Upload(int64_t id) {
    for (const char* attribute : kAttributes)
      world_.table[id][attribute] = writes_.contains({id, attribute}) ? writes_[{id, attribute}].value : 0;
    writes_[{id, ""}] = {world_.Head().position() + 1};
    for (const auto& [model, exports] : world_.served) Add(exports[0].generation.index.training_run(), id);
  }
  void Change(const Key& key, int64_t value) {
    if (world_.table.contains(key.first)) world_.table[key.first][key.second] = value;
    writes_[key] = {world_.Set(key.first, key.second, value), value};
  }
  void TakeDown(int64_t id) { world_.taken_down.insert(id); }

  void EditWarehouseAlone() {
    const auto found = world_.table.find(static_cast<int64_t>(Below(next_id_)));
    if (found == world_.table.end()) return;
    if (Below(3) == 0) {
      world_.table.erase(found);
    } else {
      found->second[kAttributes[Below(2)]] = static_cast<int64_t>(Below(3));
    }
  }

  bool Serves(const Export& one, int64_t id) const {
    const pb::IndexDescription& index = one.generation.index;
    return one.snapshot.table.contains(id) || std::ranges::any_of(additions_, [&](const Addition& added) {
             return added.id == id && added.run == index.training_run() && added.position > index.position();
           });
  }
  // Whether its own files agree with the write, and were published after it.
  bool Has(const Export& one, const Key& key) const {
    const auto& [id, attribute] = key;
    if (!one.snapshot.table.contains(id)) return false;
    return attribute.empty() || (FindAttribute(one.generation.index.attributes(), attribute) &&
                                 one.snapshot.table.at(id).at(attribute) == writes_.at(key).value &&
                                 one.published_at >= writes_.at(key).position);
  }
  // Whether users would see the write undone.
  bool Undoes(const Export& one, const Key& key) {
    const auto& [id, attribute] = key;
    if (attribute.empty())
      return Serves(Serving(one.generation.model), id) && !Serves(one, id) && !world_.taken_down.contains(id);
    return writes_.at(key).position <= one.generation.index.position() && one.snapshot.table.contains(id) &&
           FindAttribute(one.generation.index.attributes(), attribute) && !Has(one, key);
  }

  void FillGap(const KeptGeneration& from, const KeptGeneration& next) {
    ItemGap gap(world_.log, from, next);
    CHECK_OK(gap.Update(world_.Head()));
    for (const std::vector<int64_t> ids = gap.Missing(IdSet()).value(); const int64_t id : ids)
      Add(next.index.training_run(), id);
  }

  void RollBack(const ModelName& model) {
    const std::vector<Export>& kept = world_.served[model];
    world_.Serve(kept[Below(kept.size())]);
    if (kept.size() > 1 && Below(2) == 0) FillGap(kept[1].generation, kept[0].generation);
    ++counts_["rollbacks"];
  }

  void CutOver(const Export& next) {
    for (const auto& [key, write] : writes_) {
      if (Has(next, key)) unguarded_.emplace(next.generation.model, key, write.position);
    }
    world_.Serve(next);
  }

  Export DrawExport(const char* model, bool& flag_is_right) {
    const Snapshot& snapshot =
        snapshots_[snapshots_.size() - 1 - Below(std::min<size_t>(snapshots_.size(), 8))];
    const Export& other = Serving(ModelName::Parse(kModels[Below(2)]).value());
    const std::string run =
        Below(3) == 0 ? other.generation.index.training_run() : absl::StrCat("run-", snapshots_.size());
    world_.exported_attributes = {"age"};
    if (Below(4) > 0) world_.exported_attributes.insert("region");
    Export made = world_.Build(snapshot, run, model);
    pb::IndexDescription& index = made.generation.index;
    flag_is_right = Below(2) == 0;
    if (Below(2) == 0) {
      index.set_as_of(absl::ToUnixSeconds(flag_is_right ? snapshot.time : world_.Time()));
    } else if (flag_is_right) {
      index.set_position(snapshot.position - std::min<uint64_t>(snapshot.position, Below(3)));
    } else {
      index.set_position(world_.Head().position());
    }
    return made;
  }

  // Each must be a real loss, of a write that no kept export of the model has both seen and had.
  std::vector<Key> CheckHeldWrites(const Export& next) {
    std::vector<Key> keys;
    for (const int64_t id : next.lost.listed_uploads()) keys.emplace_back(id, "");
    for (const auto& change : next.lost.listed_changes()) keys.emplace_back(change.id(), change.attribute());
    const uint64_t serving_position = Serving(next.generation.model).generation.index.position();
    for (const Key& key : keys) {
      SCOPED_TRACE(absl::StrCat(key.first, " ", key.second));
      const uint64_t position = writes_.at(key).position;
      EXPECT_TRUE(key.second.empty() ? !Serves(next, key.first) : Undoes(next, key));
      // Nothing tells a late copy of an item that was dropped from a new upload of it.
      if (key.second.empty() && position <= serving_position) continue;
      for (const Export& kept : world_.served[next.generation.model])
        EXPECT_FALSE(kept.snapshot.position >= position && Has(kept, key));
    }
    return keys;
  }

  // Returns whether the hold has ended.
  bool AnswerHold(Export& next, const std::vector<Key>& keys) {
    const size_t answer = Below(4);
    if (answer == 0) {
      for (const Key& key : keys) unguarded_.emplace(next.generation.model, key, writes_.at(key).position);
      ++counts_["accepted"];
    } else if (answer == 1) {
      Mend(next, keys);
      ++counts_["mended"];
    } else if (answer == 2 && !next.lost.sound_position().empty()) {
      next.generation.index.clear_as_of();
      next.generation.index.set_position(std::stoull(next.lost.sound_position()));
      EXPECT_TRUE(IsAdmitted(next));
      EXPECT_EQ(DescribeLostWrites(world_.Check(next)), "");
      ++counts_["built again"];
    } else {
      return false;
    }
    return true;
  }

  void Mend(const Export& next, const std::vector<Key>& keys) {
    pb::Manifest manifest;
    *manifest.mutable_index() = next.generation.index;
    *manifest.mutable_lost_writes() = next.lost;
    std::optional<UnmendedWrites> leader;
    const auto is_held = [&] {
      if (!leader || Below(2) == 0) leader.emplace(world_.log, manifest);
      CHECK_OK(leader->Update(world_.Head()));
      return !leader->Describe(*world_.BaselineFor({}).taken_down).empty();
    };
    for (const Key& key : keys) {
      EXPECT_TRUE(is_held());
      if (!key.second.empty()) {
        Change(key, writes_.at(key).value);
      } else if (Below(2) == 0) {
        TakeDown(key.first);
      } else {
        Add(next.generation.index.training_run(), key.first);
      }
    }
    EXPECT_FALSE(is_held());
  }

  bool IsAdmitted(const Export& next) {
    const Baseline now = world_.BaselineFor(next.generation.model);
    return CheckPosition(now.head, next.generation.index, now.kept, now.model, now.trimmed).ok();
  }

  void Publish(const char* model) {
    bool flag_is_right = false;
    Export next = DrawExport(model, flag_is_right);
    world_.Check(next);
    if (!IsAdmitted(next)) return;
    if (flag_is_right) {
      EXPECT_LE(next.generation.index.position(), next.snapshot.position);
    }
    const std::vector<Key> held = CheckHeldWrites(next);
    ++counts_[held.empty() ? "not held" : "held"];
    if (!held.empty() && !AnswerHold(next, held)) return;
    FillGap(Serving(next.generation.model).generation, next.generation);
    for (const auto& [key, write] : writes_) {
      if (!Undoes(next, key)) continue;
      EXPECT_TRUE(unguarded_.contains({next.generation.model, key, write.position}))
          << "it has undone item " << key.first << "'s " << key.second << " of position " << write.position;
      ++counts_["undone by right"];
    }
    CutOver(next);
  }

  std::mt19937 random_;
  Counts& counts_;
  Warehouse world_;
  int64_t next_id_ = 0;
  std::vector<Snapshot> snapshots_;
  std::map<Key, Write> writes_;  // the last of each
  std::vector<Addition> additions_;
  // Writes that an export of the model has had, or whose loss an operator has accepted.
  std::set<std::tuple<ModelName, Key, uint64_t>> unguarded_;
};

TEST(LaggingExports, AConfirmedWriteOutlastsAnExportThatNeverSawIt) {
  Counts counts;
  for (unsigned seed = 0; seed < 60 && !HasFailure(); ++seed) {
    Drawing drawing(seed, counts);
    for (int step = 0; step < 120 && !HasFailure(); ++step) {
      SCOPED_TRACE(absl::StrCat("seed ", seed, ", step ", step));
      drawing.Step();
    }
  }
  for (const char* what :
       {"held", "not held", "accepted", "mended", "built again", "rollbacks", "undone by right"})
    EXPECT_GT(counts[what], 40) << what;
}

}  // namespace
}  // namespace genpin
