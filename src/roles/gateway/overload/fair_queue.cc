#include "roles/gateway/overload/fair_queue.h"

#include <algorithm>
#include <tuple>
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

// Also forgets the accounts that have nothing left to tell, unless they are `in_use`.
void AgeAll(auto& accounts, auto& level, auto in_use) {
  for (const bool costly : {false, true}) level[costly] = {};
  absl::erase_if(accounts, [&](auto& entry) {
    auto& account = entry.second;
    for (const bool costly : {false, true}) {
      const double half = std::exchange(account.used[costly], 0) / 2;
      if (half > kForgotten) level[costly].Raise(account.used[costly], half);
    }
    for (float& surcharge : account.surcharge)
      surcharge = surcharge * kRequestsRemembered < 1 ? 0 : surcharge * kSurchargeKept;
    return account.used[false] + account.used[true] + std::ranges::max(account.surcharge) == 0 &&
           !in_use(account);
  });
}

}  // namespace

void FairQueue::Level::Raise(double& used, double work) {
  sum += work;
  squares += work * ((2 * used) + work);
  used += work;
}

bool FairQueue::Level::IsAbove(double used) const { return used * sum < kLight * squares; }

FairQueue::Sender FairQueue::Find(const net::Peer& peer) {
  Machine& machine = machines_[peer.machine];
  const auto [connection, is_new] = machine.connections.try_emplace(peer.connection);
  if (is_new) connection->second.untried = peer.first;
  return {this, &machine, &connection->second};
}

// A machine may spread its requests over many connections. So each pays the machine's price, unless it has
// shown that all of its own together took less.
size_t FairQueue::Sender::Price(const Ticket& ticket) const {
  const float own = connection->surcharge[ticket.kind];
  const float shared = machine->surcharge[ticket.kind];
  const float surcharge =
      std::max(own, connection->untried ? shared : std::min(shared, own * kRequestsRemembered));
  return ticket.size + static_cast<size_t>(surcharge * static_cast<float>(ticket.size));
}

void FairQueue::Sender::Pay(const Ticket& ticket) const {
  Use(ticket.costly, static_cast<double>(ticket.work));
  if (ticket.work == ticket.size) connection->untried = false;
  // A connection that takes nothing more does not lower the price of its neighbours.
  if (connection->surcharge[ticket.kind] * kRequestsRemembered < 1) return;
  connection->surcharge[ticket.kind] *= 1 - (1 / kRequestsRemembered);
  machine->surcharge[ticket.kind] *= 1 - (1 / kRequestsRemembered);
}

void FairQueue::Sender::Settle(const Ticket& ticket, double beyond) const {
  Use(ticket.costly, std::max(beyond - static_cast<double>(ticket.work - ticket.size), 0.));
  const float more =
      std::min(static_cast<float>(beyond) / static_cast<float>(ticket.size) / kRequestsRemembered, 1.F);
  connection->surcharge[ticket.kind] += more;
  machine->surcharge[ticket.kind] += more;
  connection->untried = false;
}

void FairQueue::Sender::Use(bool costly, double work) const {
  queue->level_[costly].Raise(machine->used[costly], work);
  machine->level[costly].Raise(connection->used[costly], work);
}

bool FairQueue::Sender::IsLight(bool costly, double work) const {
  return queue->level_[costly].IsAbove(machine->used[costly] + work) ||
         machine->level[costly].IsAbove(connection->used[costly] + work);
}

void FairQueue::Push(Sender sender, Ticket ticket) {
  Tickets& own = sender.connection->waiting[ticket.costly];
  if (own.empty()) waiting_[ticket.costly].push_back(sender);
  own.push_back(std::move(ticket));
}

void FairQueue::Pop(bool costly, absl::FunctionRef<bool(Sender, Ticket)> start) {
  std::vector<Sender>& senders = waiting_[costly];
  std::vector<std::tuple<double, double, size_t>> order;
  order.reserve(senders.size());
  for (const Sender& one : senders)
    order.emplace_back(-one.machine->used[costly], -one.connection->used[costly], order.size());
  std::ranges::make_heap(order);
  for (bool room = true; room && !order.empty(); order.pop_back()) {
    std::ranges::pop_heap(order);
    const Sender sender = senders[std::get<2>(order.back())];
    for (Tickets& own = sender.connection->waiting[costly]; room && !own.empty(); own.pop_back())
      room = start(sender, std::move(own.back()));
  }
  ForgetThoseDone(costly);
}

void FairQueue::ForgetThoseDone(bool costly) {
  std::erase_if(waiting_[costly], [&](Sender sender) {
    Tickets& own = sender.connection->waiting[costly];
    if (own.empty()) own = Tickets();  // frees its memory
    return own.empty();
  });
}

void FairQueue::Sweep(absl::FunctionRef<bool(Sender, const Ticket&)> leaves, Tickets& out) {
  for (const bool costly : {false, true}) {
    for (const Sender sender : waiting_[costly]) {
      Tickets& own = sender.connection->waiting[costly];
      for (Ticket& ticket : own) {
        if (leaves(sender, ticket)) out.push_back(std::move(ticket));
      }
      std::erase_if(own, [](const Ticket& ticket) { return ticket.call == nullptr; });
    }
    ForgetThoseDone(costly);
  }
}

void FairQueue::Age() {
  for (auto& [address, machine] : machines_) {
    AgeAll(machine.connections, machine.level, [](const Connection& connection) {
      return !connection.waiting[false].empty() || !connection.waiting[true].empty();
    });
  }
  AgeAll(machines_, level_, [](const Machine& machine) { return !machine.connections.empty(); });
}

}  // namespace genpin
