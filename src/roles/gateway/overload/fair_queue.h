// Decides whose work goes first: that of the machine that has lately used the least CPU, and within a machine
// that of the connection. So more connections buy nothing. A sender's newest request goes first, so its
// backlog delays only itself. Ordinary and costly work are counted apart.
//
// Nothing in a request says that it will crash the tower, or that its filter will make the scan long. So it
// is charged at its start with what its sender's requests of that kind have lately taken, and with the rest
// once that has been measured.
#pragma once

#include <array>
#include <cstdint>

#include "absl/container/node_hash_map.h"
#include "absl/functional/function_ref.h"
#include "roles/gateway/overload/ticket.h"

namespace genpin {

// One thread at a time.
class FairQueue {
  template <typename T>
  struct ByClass {
    T& operator[](bool is_costly) { return is_costly ? costly : ordinary; }
    const T& operator[](bool is_costly) const { return is_costly ? costly : ordinary; }

    T ordinary{};
    T costly{};
  };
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
    ByClass<double> used;
    // What a request has lately taken beyond its size, for each unit of that.
    std::array<float, Ticket::kKinds> surcharge{};
  };
  struct Connection : Account {
    ByClass<Tickets> waiting;
    bool untried = false;  // It is new, and none of its requests has been measured.
  };
  struct Machine : Account {
    ByClass<Level> level;  // of its connections
    absl::node_hash_map<uint64_t, Connection> connections;
  };

 public:
  // Valid until the next call of Age, and while it has a ticket waiting.
  struct Sender {
    size_t Price(const Ticket& ticket) const;
    // The ticket starts.
    void Pay(const Ticket& ticket) const;
    // It has been found to take so much work beyond its size.
    void Settle(const Ticket& ticket, double beyond) const;
    void Use(bool costly, double work) const;
    // Whether even with so much more `work` it has used less than those who use most.
    bool IsLight(bool costly, double work) const;

    FairQueue* queue;
    Machine* machine;
    Connection* connection;
  };

  Sender Find(const net::Peer& peer);

  void Push(Sender sender, Ticket ticket);
  // Gives tickets of one class to `start` in their order, until that returns false.
  void Pop(bool costly, absl::FunctionRef<bool(Sender, Ticket)> start);
  // Moves the tickets that `leaves` picks to `out`.
  void Sweep(absl::FunctionRef<bool(Sender, const Ticket&)> leaves, Tickets& out);
  // Call regularly. What was used before then counts half.
  void Age();

 private:
  void ForgetThoseDone(bool costly);

  absl::node_hash_map<uint64_t, Machine> machines_;
  ByClass<Level> level_;  // of the machines
  ByClass<std::vector<Sender>> waiting_;
};

}  // namespace genpin
