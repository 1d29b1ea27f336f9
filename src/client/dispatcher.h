#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <optional>
#include <thread>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "absl/synchronization/mutex.h"
#include "client/balancer.h"
#include "client/client.h"
#include "client/link.h"
#include "io/grpc/applied_fields.h"
#include "io/net/look_up.h"

namespace genpin {

// The client over any kind of link: it keeps the requests in flight, their deadlines and retries.
class Dispatcher final : public Client {
 public:
  // May throw, for lack of a thread or a descriptor.
  using LinkMaker = std::function<std::unique_ptr<Link>(const Endpoint&, LinkReports)>;

  static absl::StatusOr<std::unique_ptr<Client>> Make(const std::vector<std::string>& addresses,
                                                      LinkMaker make_link);
  ~Dispatcher() override;

  void Send(std::vector<ClientQuery> queries) override;

 private:
  struct Flight {
    Attempt attempt;
    std::function<void(const Outcome&)> done;
    uint64_t callers_tag = 0;
    FieldNumbers to_confirm;
    Instant sent;
    absl::InlinedVector<size_t, 3> tried;  // gateways; the last one has the attempt
    size_t name = 0;                       // of that one
    absl::Status unmet;                    // the last refusal that had a reason
  };

  struct Gateway {
    size_t name = 0;  // an index of names_
    std::shared_ptr<Link> link;
  };

  using ByAddress = std::map<boost::asio::ip::address, size_t>;  // gateways

  Dispatcher(std::vector<HostPort> names, LinkMaker make_link);

  // These two throw as a LinkMaker does.
  void Start();
  size_t AddGateway(size_t name, const std::string& address, Balancer::Kind kind);
  // Keeps a gateway for each address of the names, until `stop`.
  void FollowNames(const std::stop_token& stop);
  void Follow(size_t name, const net::Addresses& addresses, ByAddress& known, std::vector<size_t>& leaving);
  // Closes those that have no requests left.
  void RemoveGateways(std::vector<size_t>& leaving);

  void OnAnswer(uint64_t tag, v1::CandidatesResponse& response);
  void OnFailure(uint64_t tag, const absl::Status& status);
  void ExpireFlights();
  absl::Status TimedOut(const Flight& flight) const;

  // These need the mutex.
  absl::Status CheckRoomFor(const Attempt& attempt) const;
  // Gives the flight's attempt a new tag, and returns a copy for the link.
  Attempt Launch(Flight flight, size_t gateway, Instant now);
  std::optional<Flight> Take(uint64_t tag);

  const std::vector<HostPort> names_;
  const LinkMaker make_link_;
  std::atomic<bool> failed_ = false;  // a gateway has, since the last look-up

  absl::Mutex mutex_;  // guards all below; never held while calling a link or a callback
  Balancer balancer_;
  std::vector<Gateway> gateways_;  // by the balancer's numbers
  absl::flat_hash_map<uint64_t, Flight> flights_;
  absl::btree_set<std::pair<Instant, uint64_t>> deadlines_;
  uint64_t last_tag_ = 0;
  bool closing_ = false;
  Instant timer_due_ = Instant::max();
  absl::CondVar timer_wake_;
  std::thread timer_;
  std::jthread resolver_;  // only if some gateway is given by name
};

}  // namespace genpin
