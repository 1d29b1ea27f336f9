#include "roles/node/view/takedown_relay.h"

#include <utility>

#include "absl/algorithm/container.h"
#include "absl/log/log.h"
#include "base/status.h"
#include "io/store/deadline.h"
#include "roles/node/files/peer.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryInterval = 200ms;
// The leader waits 8 s in all.
constexpr Duration kPatienceWithStore = 1500ms;
constexpr int kSecondsBetweenWarnings = 10;

}  // namespace

TakedownRelay::TakedownRelay(NodeContext& node, std::function<void(Takedowns)> deliver)
    : node_(node),
      deliver_(std::move(deliver)),
      cache_(node.options.data_dir),
      thread_([this](const std::stop_token& stop) { Run(stop); }) {}

void TakedownRelay::Run(const std::stop_token& stop) {
  const StoreDeadline cancellation(stop);
  TakedownKey last;
  for (bool store_fails = false; !stop.stop_requested();) {
    const ClusterView::Shared heard = node_.view.ReadShared();
    const TakedownKey offered = heard.takedowns_offered.value_or(TakedownKey());
    if (offered != last) {
      cache_.Drop(std::exchange(last, offered).digest);
      store_fails = false;
    }
    if (offered.version == 0 || heard.takedown_sources.empty()) {
      node_.wakeups.takedown_relay.Wait(stop, 1h);
      continue;
    }
    const pb::NodeStatus own = node_.status.Read();
    absl::Status status;
    if (absl::c_linear_search(heard.takedown_sources, own.member().peer_address())) {
      status = Share(offered);
    } else if (KeyOf(own.takedowns_read()) != offered) {
      // If the store answers, the list is being built already, and there may be no memory for another.
      const StoreDeadline deadline(kPatienceWithStore);
      store_fails = store_fails || !TakedownLog(node_.catalog).CheckStored(offered).ok();
      if (store_fails) status = Fetch(offered, heard, stop);
    }
    LOG_IF_EVERY_N_SEC(INFO, !status.ok(), kSecondsBetweenWarnings)
        << "cannot pass takedown list " << offered.version << " between gateways yet: " << status.message();
    node_.wakeups.takedown_relay.Wait(stop, status.ok() ? kPatienceWithStore : kRetryInterval);
  }
}

absl::Status TakedownRelay::Share(const TakedownKey& offered) const {
  if (cache_.OpenFile(offered.digest).ok()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::string sealed, node_.catalog.store().Get(StoreLayout::NumberedKey(
                                                 StoreLayout::kTakedowns, offered.version)));
  return cache_.Write(std::string_view(sealed).substr(sealed.find('\n') + 1));
}

absl::Status TakedownRelay::Fetch(const TakedownKey& offered, const ClusterView::Shared& heard,
                                  const std::stop_token& stop) {
  const std::string& source = heard.takedown_sources[attempts_++ % heard.takedown_sources.size()];
  pb::CopyFileRequest request;
  request.set_cluster_id(heard.cluster_id);
  request.set_sha256(offered.digest);
  std::string entry;
  RETURN_IF_ERROR(CopyFromPeer(source, node_.tls, request, stop, [&](std::string_view piece) {
    entry.append(piece);
    return entry.size() <= kMostTakedownEntryBytes ? absl::OkStatus() : absl::DataLossError("it is too long");
  }));
  const Takedowns applied = node_.serving.Get(&Serving::Terms::takedowns);
  ASSIGN_OR_RETURN(const TakedownStep step, ParseTakedownStep(std::move(entry), offered, applied.key()));
  deliver_(applied.After({&step, 1}));
  return absl::OkStatus();
}

}  // namespace genpin
