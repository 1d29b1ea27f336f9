#include "roles/gateway/overload/cpu_ledger.h"

#include <algorithm>
#include <utility>

namespace genpin {
namespace {

// A surcharge is the mean of about so many requests, so a rare long run raises no price.
constexpr float kRequestsRemembered = 256;
// By each call of Age. With one in 50 ms, half is left after 2 s.
constexpr float kSurchargeKept = 0.983F;
// Of the level. Less than all, so that whoever uses the most is never light.
constexpr double kLight = 0.9;
constexpr double kForgotten = 0.01;

// Also forgets the accounts that have nothing left to tell.
void AgeAll(auto& accounts, auto& level) {
  level = {};
  absl::erase_if(accounts, [&](auto& entry) {
    auto& account = entry.second;
    for (size_t i = 0; i < level.size(); ++i) {
      const double half = std::exchange(account.used[i], 0) / 2;
      if (half > kForgotten) level[i].Raise(account.used[i], half);
    }
    for (float& surcharge : account.surcharge)
      surcharge = surcharge * kRequestsRemembered < 1 ? 0 : surcharge * kSurchargeKept;
    return std::ranges::max(account.used) + std::ranges::max(account.surcharge) == 0;
  });
}

}  // namespace

void CpuLedger::Level::Raise(double& used, double work) {
  sum += work;
  squares += work * ((2 * used) + work);
  used += work;
}

bool CpuLedger::Level::IsAbove(double used) const { return used * sum < kLight * squares; }

CpuLedger::Sender CpuLedger::Find(const net::Peer& peer) {
  Machine& machine = machines_[peer.machine];
  const auto [connection, is_new] = machine.connections.try_emplace(peer.connection);
  if (is_new) connection->second.untried = peer.first;
  return {this, &machine, &connection->second};
}

// A machine may spread its requests over many connections. So each pays the machine's price, unless it has
// shown that all of its own together took less.
size_t CpuLedger::Sender::Price(const Ticket& ticket) const {
  const float own = connection->surcharge[ticket.kind];
  const float shared = machine->surcharge[ticket.kind];
  if (own + shared == 0) return ticket.size;
  const float surcharge =
      std::max(own, connection->untried ? shared : std::min(shared, own * kRequestsRemembered));
  return ticket.size + static_cast<size_t>(surcharge * static_cast<float>(ticket.size));
}

void CpuLedger::Sender::Pay(const Ticket& ticket) const {
  Use(ticket.costly, static_cast<double>(ticket.work));
  if (ticket.work == ticket.size) connection->untried = false;
  // A connection that takes nothing more does not lower the price of its neighbours.
  if (connection->surcharge[ticket.kind] * kRequestsRemembered < 1) return;
  connection->surcharge[ticket.kind] *= 1 - (1 / kRequestsRemembered);
  machine->surcharge[ticket.kind] *= 1 - (1 / kRequestsRemembered);
}

void CpuLedger::Sender::Settle(const Ticket& ticket, double beyond) const {
  Use(ticket.costly, std::max(beyond - static_cast<double>(ticket.work - ticket.size), 0.));
  const float more =
      std::min(static_cast<float>(beyond) / static_cast<float>(ticket.size) / kRequestsRemembered, 1.F);
  connection->surcharge[ticket.kind] += more;
  machine->surcharge[ticket.kind] += more;
  connection->untried = false;
}

void CpuLedger::Sender::Use(bool costly, double work) const {
  const size_t i = costly ? 1 : 0;
  ledger->level_[i].Raise(machine->used[i], work);
  machine->level[i].Raise(connection->used[i], work);
}

bool CpuLedger::Sender::IsLight(bool costly, double work) const {
  const size_t i = costly ? 1 : 0;
  return ledger->level_[i].IsAbove(machine->used[i] + work) ||
         machine->level[i].IsAbove(connection->used[i] + work);
}

void CpuLedger::Age() {
  for (auto& [address, machine] : machines_) AgeAll(machine.connections, machine.level);
  AgeAll(machines_, level_);
}

}  // namespace genpin
