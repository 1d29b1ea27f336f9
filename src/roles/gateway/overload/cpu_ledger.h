// The CPU that each machine, and each of its connections, has lately used. Ordinary and costly work count
// apart.
//
// Nothing in a request says that it will crash the tower, or that its filter will make the scan long. So it
// is charged at its start with what its sender's requests of that kind have lately taken, and with the rest
// once that has been measured.
#pragma once

#include <array>
#include <cstdint>

#include "absl/container/flat_hash_map.h"
#include "roles/gateway/overload/ticket.h"

namespace genpin {

// One thread at a time.
class CpuLedger {
  // What the sender of a unit of work has used, on average over the units. Many small senders hardly lower
  // it.
  struct Level {
    // Adds `work` to one sender's use.
    void Raise(double& used, double work);
    bool IsAbove(double used) const;

    double sum = 0;
    double squares = 0;
  };
  struct Account {
    std::array<double, 2> used{};  // ordinary, and costly
    // What a request has lately taken beyond its size, for each unit of that.
    std::array<float, Ticket::kKinds> surcharge{};
    bool untried = false;  // a new connection, none of whose requests has been measured
  };
  struct Machine : Account {
    std::array<Level, 2> level;  // of its connections
    absl::flat_hash_map<uint64_t, Account> connections;
  };

 public:
  // Valid until the next call of Find or Age.
  struct Sender {
    size_t Price(const Ticket& ticket) const;
    // The ticket starts.
    void Pay(const Ticket& ticket) const;
    // It has been found to take so much work beyond its size.
    void Settle(const Ticket& ticket, double beyond) const;
    void Use(bool costly, double work) const;
    // Whether even with so much more `work` it has used less than those who use most.
    bool IsLight(bool costly, double work) const;

    CpuLedger* ledger;
    Machine* machine;
    Account* connection;
  };

  Sender Find(const net::Peer& peer);
  // Call regularly. What was used before then counts half.
  void Age();

 private:
  absl::flat_hash_map<uint64_t, Machine> machines_;
  std::array<Level, 2> level_;  // of the machines
};

}  // namespace genpin
