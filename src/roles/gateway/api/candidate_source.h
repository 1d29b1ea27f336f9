// The seam between a gateway's protocols (gRPC, JSON) and its request path.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "absl/status/status.h"
#include "base/clock.h"
#include "genpin/v1/candidates.pb.h"
#include "io/net/peer.h"
#include "io/net/trace_parent.h"

namespace genpin {

// Requests that arrived together: one unary call, or one message of a stream.
class Call {
 public:
  virtual ~Call() = default;

  // Valid while the call lives.
  virtual std::span<const v1::CandidatesRequest* const> requests() const = 0;

  // Takes the outcomes of some of the requests, from any thread, and must not block. Each request
  // gets exactly one outcome. `outcomes` is the caller's, and may be swapped out or serialised.
  // No response in it may be handed to the transport after `write_by`: it becomes a refusal.
  virtual void Deliver(v1::ResponseBatch& outcomes, Instant write_by) = 0;

  // When the last of its bytes reached the machine, by the kernel's stamp. So it may be long before Submit,
  // and a later call may have an earlier time.
  Instant arrived;
  std::optional<Instant> read_before;  // on a stream: when a message with an earlier stamp was last read
  Duration doubt{};                    // how much earlier it may have arrived; see Standstills
  Instant deadline = Instant::max();   // of the call itself, besides each request's timeout_ms
  net::Peer sender;
  net::TraceParent trace_parent;
};

// What is known of a message before it is parsed.
struct Unparsed {
  net::Peer sender;
  Instant arrived;
  Instant deadline = Instant::max();
  Instant backlog_since = Instant::max();  // of its connection
  size_t bytes = 0;
  bool single = true;  // a stream's is never refused unparsed, since each of its requests is owed its tag
};

class CandidateSource {
 public:
  virtual ~CandidateSource() = default;

  // Asked before each message is parsed, by the thread that then submits it. An error is its refusal, which
  // the source has counted. Thread-safe, and never blocks.
  virtual absl::Status Screen(const Unparsed& message) = 0;
  // Validates and answers the call's requests. Thread-safe, and never blocks.
  virtual void Submit(std::shared_ptr<Call> call) = 0;
};

}  // namespace genpin
