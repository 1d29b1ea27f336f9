#include "roles/gateway/overload/shares.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace genpin {
namespace {

// Less than all, so that whoever asks for the most is always beyond its share.
constexpr double kDivided = 0.9;
constexpr double kForgotten = 0.1;

// Ends the period of all `senders`, and returns the most that each may have of `whole`.
template <typename Senders>
double ShareOf(double whole, Senders& senders) {
  std::vector<double> demands;
  demands.reserve(senders.size());
  absl::erase_if(senders,
                 [&](auto& sender) { return demands.emplace_back(sender.second.EndPeriod()) < kForgotten; });
  std::ranges::sort(demands, std::greater());
  for (; demands.size() > 1 && demands.back() * static_cast<double>(demands.size()) < whole;
       demands.pop_back())
    whole -= demands.back();
  return whole / static_cast<double>(std::max<size_t>(demands.size(), 1));
}

}  // namespace

double Shares::Demand::EndPeriod() { return before = (before / 2) + std::exchange(since, 0); }

double Shares::Ask(const net::Peer& sender, double work) {
  Machine& machine = machines_[sender.machine];
  Demand& connection = machine.connections[sender.connection];
  const double left = std::max(machine.Left(share_), connection.Left(machine.share));
  machine.since += work;
  connection.since += work;
  return left;
}

void Shares::Divide(double served) {
  served_ = (served_ / 2) + served;
  share_ = ShareOf(kDivided * served_, machines_);
  for (auto& [address, machine] : machines_) machine.share = ShareOf(share_, machine.connections);
}

}  // namespace genpin
