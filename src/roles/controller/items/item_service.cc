#include "roles/controller/items/item_service.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/status.h"
#include "io/grpc/protocol.h"
#include "io/grpc/server.h"
#include "roles/controller/items/item_requests.h"
#include "roles/controller/items/serving_calls.h"
#include "rollout/items/batch_columns.h"
#include "rollout/items/item_gap.h"
#include "rollout/items/stored_schema.h"
#include "rollout/items/vector_sketch.h"
#include "rollout/record/store/own_store.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// Calls that arrive while all threads wait for the log share its next change. Each costs etcd two writes.
constexpr size_t kAddingThreads = 2;
// Each waits out a fence.
constexpr size_t kFencingThreads = 4;
// Each change of attributes has every replica index those attributes anew.
constexpr Duration kChangeInterval = 1s;
// For overtaken calls to come back, or else those that took their place would overtake them again.
constexpr Duration kPauseAfterRefusal = 100ms;
constexpr Duration kEtcdTimeout = 5s;
constexpr Duration kPatience = 15s;
// An operator's `keep` and `forget` do not show in the serving and staged generations.
constexpr Duration kKeptLife = 10s;
// Of a controller's 512 MiB. Calls that wait may take half of it.
constexpr size_t kBytesForCalls = size_t{192} << 20;
constexpr size_t kIdsInAMessage = 100'000;

}  // namespace

ItemService::ItemService(Etcd& etcd, Store& store, LastState last_state)
    : etcd_(etcd),
      catalog_(store),
      client_(etcd, catalog_, RealEnvironment()),
      last_state_(std::move(last_state)),
      additions_(kAddingThreads, kMostItemChangeBytes, std::bind_front(&ItemService::Add, this)),
      changes_(1, kMostItemChangeBytes, std::bind_front(&ItemService::Set, this)),
      new_additions_(1, SIZE_MAX, std::bind_front(&ItemService::Begin, this, std::ref(additions_))),
      new_changes_(1, SIZE_MAX, std::bind_front(&ItemService::Begin, this, std::ref(changes_))),
      fences_(kFencingThreads, SIZE_MAX, std::bind_front(&ItemService::Fence, this)),
      states_(1, SIZE_MAX, std::bind_front(&ItemService::GetState, this)),
      gaps_(1, 0, std::bind_front(&ItemService::ListMissing, this)),
      takedowns_(etcd, store) {}

ItemService::~ItemService() {
  if (listener_) listener_->Drain();
  for (CallQueue* queue : {&new_additions_, &new_changes_, &additions_, &changes_}) queue->Stop();
}

absl::Status ItemService::Listen(const std::string& address, const Security& security) {
  ASSIGN_OR_RETURN(TlsContext tls, TlsClientContext(security));
  repeat_finder_.emplace(std::move(tls));
  rpc::Methods methods;
  methods["/genpin.v1.Items/AddItems"] = [this] { return new_additions_.NewCall(); };
  methods["/genpin.v1.Items/SetAttributes"] = [this] { return new_changes_.NewCall(); };
  methods["/genpin.v1.Items/GetState"] = [this] { return states_.NewCall(); };
  methods["/genpin.v1.Items/ListMissing"] = [this] { return gaps_.NewCall(); };
  methods["/genpin.v1.Items/TakeDown"] = [this] { return takedowns_.NewCall(); };
  ASSIGN_OR_RETURN(listener_, rpc::Serve(address, security, 1, std::move(methods), Audience::kWriters,
                                         net::Budget::Make({.bytes = kBytesForCalls})));
  return absl::OkStatus();
}

Operator ItemService::NewOperator(Environment& environment) const {
  const std::shared_ptr<void> no_owner;
  return {{no_owner, &etcd_}, {no_owner, &catalog_.store()}, environment, ModelName::Default()};
}

absl::StatusOr<std::shared_ptr<const ItemService::Kept>> ItemService::ReadKept() {
  const Instant now = BootClock::now();
  ASSIGN_OR_RETURN(pb::Record record, NewOperator().ReadRecord());
  ASSIGN_OR_RETURN(const auto others, ReadOtherRecords(etcd_, record.lineup()));
  std::vector in_use = {KeyOf(record.floor()), KeyOf(record.staged())};
  for (const auto& [model, other] : others)
    in_use.insert(in_use.end(), {KeyOf(other.floor()), KeyOf(other.staged())});
  {
    const absl::MutexLock lock(mutex_);
    if (kept_ && now - kept_->read_at < kKeptLife && kept_->in_use == in_use) return kept_;
  }
  RETURN_IF_ERROR(CheckCurrentStore(catalog_, record));  // Or else its manifests would pass for lost.
  ASSIGN_OR_RETURN(std::vector<KeptGeneration> generations, ReadKeptGenerations(etcd_, catalog_, record));
  ASSIGN_OR_RETURN(ClusterSchema schema, AdoptKept(catalog_, generations));
  const absl::MutexLock lock(mutex_);
  return kept_ = std::make_shared<const Kept>(std::move(record), std::move(in_use), std::move(generations),
                                              std::move(schema), now);
}

// The runs are read afterwards, so that a writer learns of each that was staged before its addition.
void ItemService::Answer(const Calls& calls, std::vector<v1::ItemLogState> own) {
  const absl::StatusOr<std::shared_ptr<const Kept>> kept = ReadKept();
  if (!kept.ok()) return EndAll(calls, AsOutage(kept.status()));
  v1::ItemLogState state = StateOf((*kept)->generations);
  state.set_cluster_id(PublicId((*kept)->record));
  own.resize(calls.size());
  for (size_t index = 0; index < calls.size(); ++index) {
    own[index].MergeFrom(state);
    own[index].set_position(calls[index]->mark());
    calls[index]->Reply(own[index]);
  }
}

void ItemService::Begin(CallQueue& next, const Calls& calls) const {
  const absl::StatusOr<Etcd::Result> found = etcd_.Run({.reads = {ItemLog::kHeadKey}}, kEtcdTimeout);
  const absl::StatusOr<pb::ItemLogHead> head =
      found.ok() ? ItemLog::ParseHead(found->Find(ItemLog::kHeadKey)) : found.status();
  if (!head.ok()) return EndAll(calls, AsOutage(head.status()));
  for (const auto& call : calls) {
    call->set_mark(head->position());
    call->PassIfAwaited(next);
  }
}

std::optional<uint64_t> ItemService::Append(const JoinedCalls& joined, CallQueue& begin,
                                            CallQueue& again) const {
  const absl::StatusOr<uint64_t> position = client_.Append(joined.change, BootClock::now() + kPatience);
  if (position.ok()) {
    for (size_t number = 0; const auto& call : joined.calls) {
      call->set_mark(*position);
      call->ReplaceRequest(joined.replies[number++].SerializeAsString());
    }
    return *position;
  }
  if (!absl::IsFailedPrecondition(position.status())) {
    EndAll(joined.calls, AsOutage(position.status()));
    return std::nullopt;
  }
  const pb::ItemRefusal refusal = RefusalIn(position.status().message(), joined.calls.size());
  const auto sizes = joined.change.batches() | std::views::transform(&pb::ItemBatch::ByteSizeLong);
  const size_t largest = std::ranges::max(sizes);
  for (uint32_t number = 0; const auto& call : joined.calls) {
    // A refusal of very many calls names them all, though the small ones may fit.
    const bool may_fit = !refusal.overtaken() && sizes[number] < largest / 2;
    if (may_fit || !std::ranges::binary_search(refusal.batches(), number)) {
      call->PassTo(again);
    } else if (!refusal.overtaken()) {
      call->End(absl::ResourceExhaustedError(refusal.reason()));
    } else if (joined.has_attempt[number]) {
      call->End(absl::AbortedError(refusal.reason()));
    } else {
      call->PassTo(begin);
    }
    ++number;
  }
  RealEnvironment().Sleep(kPauseAfterRefusal);
  return std::nullopt;
}

std::vector<CheckedCall> ItemService::CheckAll(const Calls& calls, const Kept& kept, Checker check) {
  ClusterSchema schema = kept.schema;
  const auto declare = [&](const Schema& columns) {
    absl::StatusOr<ClusterSchema> stored = DeclareWritten(catalog_, kept.generations, columns);
    if (!stored.ok() || *stored != kept.schema) {
      const absl::MutexLock lock(mutex_);
      kept_.reset();
    }
    if (!stored.ok()) return absl::IsAborted(stored.status()) ? stored.status() : AsOutage(stored.status());
    schema = *std::move(stored);
    return absl::OkStatus();
  };
  const auto is_new = [&](const pb::Attribute& column) {
    const pb::SchemaEntry* const entry = schema.Find(column.name());
    return entry == nullptr || entry->unused();
  };
  std::vector<CheckedCall> sound;
  for (bool is_current = false; const auto& call : calls) {
    absl::StatusOr<CheckedWrite> write = check(call->request(), schema, kept.generations);
    // The attribute may have been declared a moment ago.
    if (absl::IsInvalidArgument(write.status()) && !std::exchange(is_current, true) && declare({}).ok() &&
        schema != kept.schema)
      write = check(call->request(), schema, kept.generations);
    absl::Status status = write.status();
    if (status.ok() && std::ranges::any_of(write->columns, is_new)) status = declare(write->columns);
    if (status.ok()) {
      sound.push_back({*std::move(write), call});
    } else {
      call->End(status);
    }
  }
  return sound;
}

void ItemService::Add(const Calls& calls) {
  const absl::StatusOr<std::shared_ptr<const Kept>> kept = ReadKept();
  if (!kept.ok()) return EndAll(calls, AsOutage(kept.status()));
  std::map<const KeptGeneration*, std::vector<CheckedCall>> by_run;
  for (CheckedCall& one : CheckAll(calls, **kept, CheckAddition)) {
    std::vector<CheckedCall>& of_run = by_run[one.generation];
    of_run.push_back(std::move(one));
  }
  for (auto& [run, checked] : by_run) {
    JoinedCalls joined(std::move(checked));
    joined.change.set_training_run(run->index.training_run());
    joined.change.set_dim(run->index.dim());
    const std::optional<uint64_t> position = Append(joined, new_additions_, additions_);
    if (!position) continue;
    FindRepeats(**kept, *run, *position, joined);
    Answer(joined.calls, std::move(joined.replies));
  }
}

void ItemService::FindRepeats(const Kept& kept, const KeptGeneration& generation, uint64_t position,
                              JoinedCalls& joined) {
  pb::FindRepeatsRequest addition;
  const size_t dim = generation.index.dim();
  for (const pb::ItemBatch& batch : joined.change.batches()) {
    const Attributes served =
        ColumnsOf(batch).value_or(Attributes()).Under(generation.index.attributes(), batch.ids_size());
    for (size_t row = 0; const int64_t id : batch.ids()) {
      const VectorSketch sketch = SketchOf({batch.vectors().data() + (row * dim), dim});
      addition.add_ids(id);
      addition.mutable_sketches()->Add(sketch.begin(), sketch.end());
      addition.add_digests(DigestOfValues(served, row++));
    }
  }
  std::vector<Effects> effects(addition.ids_size());
  const auto key = std::ranges::find(kept.in_use, generation.id, &GenerationKey::id);
  if (const auto state = last_state_(); state && key != kept.in_use.end()) {
    addition.set_manifest(key->manifest);
    addition.set_position(position);
    effects = repeat_finder_->Find(state->nodes, kept.record.config(), RefOf(*key), addition);
  }
  auto next = effects.begin();
  for (size_t index = 0; const pb::ItemBatch& batch : joined.change.batches()) {
    v1::ItemLogState& reply = joined.replies[index++];
    for (const int64_t id : batch.ids()) {
      Effects own = *next++;
      if (batch.columns().empty() || generation.index.attributes().empty()) own.attributes = Effect::kTaken;
      if (own.attributes == Effect::kIgnored || own.vector == Effect::kIgnored) {
        reply.add_ignored_ids(id);
      } else if (own.attributes == Effect::kUnchecked || own.vector == Effect::kUnchecked) {
        reply.add_unchecked_ids(id);
      }
    }
  }
}

void ItemService::Set(const Calls& calls) {
  const absl::StatusOr<std::shared_ptr<const Kept>> kept = ReadKept();
  if (!kept.ok()) return EndAll(calls, AsOutage(kept.status()));
  std::vector<CheckedCall> sound = CheckAll(calls, **kept, CheckChange);
  if (sound.empty()) return;
  const JoinedCalls joined(std::move(sound));
  if (!Append(joined, new_changes_, changes_)) return;
  fences_.Take(joined.calls);
  ImpatientEnvironment().Sleep(kChangeInterval);
}

void ItemService::Fence(const Calls& calls) {
  const uint64_t position = std::ranges::max(calls | std::views::transform(&QueuedCall::mark));
  ImpatientEnvironment environment;
  Operator cluster = NewOperator(environment);
  if (const absl::Status fenced = FenceAttributes(cluster, position, nullptr, last_state_); !fenced.ok())
    return EndAll(calls, AsOutage(fenced));
  std::vector<v1::ItemLogState> replies;
  for (const auto& call : calls) replies.emplace_back().ParseFromString(call->request());
  Answer(calls, std::move(replies));
}

void ItemService::GetState(const Calls& calls) {
  const absl::StatusOr<pb::ItemLogHead> head = ItemLog(catalog_).ReadHead(etcd_);
  if (!head.ok()) return EndAll(calls, AsOutage(head.status()));
  for (const auto& call : calls) call->set_mark(head->position());
  Answer(calls);
}

void ItemService::ListMissing(const Calls& calls) {
  for (const auto& call : calls) {
    std::string messages;
    const auto list = [&]() -> absl::Status {
      v1::ListMissingRequest request;
      if (!request.ParseFromString(call->request()))
        return absl::InvalidArgumentError("the request is malformed");
      ASSIGN_OR_RETURN(const pb::Record record, NewOperator().ReadRecord());
      if (const absl::Status own = CheckCurrentStore(catalog_, record); !own.ok()) return AsOutage(own);
      ASSIGN_OR_RETURN(
          const std::vector<int64_t> ids,
          genpin::ListMissing(etcd_, catalog_, record, request.training_run(), request.from_run()));
      messages.reserve(ids.size() * (sizeof(int64_t) + 1));  // with room for the framing
      for (size_t first = 0; first < ids.size(); first += kIdsInAMessage) {
        v1::ItemIds some;
        some.mutable_item_ids()->Assign(&ids[first],
                                        ids.data() + std::min(ids.size(), first + kIdsInAMessage));
        rpc::AppendMessage(some, messages);
      }
      return absl::OkStatus();
    };
    absl::Status status = list();
    call->End(std::move(status), std::move(messages));
  }
}

}  // namespace genpin
